package io.landfall.simulator;

import com.google.protobuf.util.Durations;
import io.landfall.api.AcknowledgeRequest;
import io.landfall.api.Call;
import io.landfall.api.ChangesRequest;
import io.landfall.api.Outcome;
import io.landfall.api.PartialEvent;
import io.landfall.api.PartialFeedRequest;
import io.landfall.simulator.world.World;
import java.util.List;

/// A worker that follows the partials and closes them. It races the other workers, and itself: it may repair and
/// acknowledge at once, and it crashes back to an earlier cursor. It also follows one collection's changes.
final class Repairer {
    private final World world;
    private final Calls calls;
    private final SimulatedWorkload workload;
    private final Nemesis nemesis;
    private String cursor = "";
    private int acknowledgements;

    Repairer(World world, Calls calls, SimulatedWorkload workload, Nemesis nemesis) {
        this.nemesis = nemesis;
        this.world = world;
        this.calls = calls;
        this.workload = workload;
    }

    void start() {
        followPartials();
        followChanges(world.pick(workload.collections()), 0);
    }

    private void followPartials() {
        var request = PartialFeedRequest.newBuilder()
                .setCursor(cursor)
                .setLimit(world.pick(List.of(1, 2, 0)))
                .setWait(Durations.fromMillis(world.pick(List.of(0, 700, 3000))));
        calls.send(Call.newBuilder().setPartialFeed(request), result -> {
            for (PartialEvent event : result.heard().getPartialFeed().getEventsList()) {
                close(event.getPartial());
                if (world.chance(0.2)) {
                    break; // as if it had crashed before it saved the cursor
                }
                cursor = event.getCursor();
            }
            soon(this::followPartials);
        });
    }

    private void close(Outcome partial) {
        if (partial.hasClosure() && world.chance(0.7)) {
            return;
        }
        if (world.chance(0.8)) {
            nemesis.beforeRepair();
            soon(() -> workload.repair(partial.getRepairName()));
        }
        if (world.chance(0.3)) {
            soon(() -> acknowledge(partial.getId()));
        }
    }

    private void acknowledge(String id) {
        var request = AcknowledgeRequest.newBuilder().setId(id).setNote("note " + acknowledgements++);
        calls.send(Call.newBuilder().setAcknowledge(request), result -> {
            if (!result.heard().hasOutcome() && world.chance(0.9)) {
                soon(() -> acknowledge(id));
            }
        });
    }

    private void followChanges(String collection, long after) {
        var request = ChangesRequest.newBuilder()
                .setCollection(collection)
                .setAfter(after)
                .setWait(Durations.fromSeconds(3));
        calls.send(Call.newBuilder().setChanges(request), result -> {
            long reached = after + result.heard().getChanges().getChangesCount();
            soon(() -> followChanges(collection, reached));
        });
    }

    private void soon(Runnable step) {
        world.after(world.random().nextLong(60_000_000), () -> {
            if (!workload.hasStopped()) {
                step.run();
            }
        });
    }
}
