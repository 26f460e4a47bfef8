package io.landfall.simulator;

import com.google.protobuf.util.Durations;
import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.ChangesRequest;
import io.landfall.api.ClusterChangesRequest;
import io.landfall.api.CutRequest;
import io.landfall.api.ReadRequest;
import io.landfall.api.Retention;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/// Requires of a healed cluster that its cuts, pages and pruning finish.
final class BackgroundWork {
    private static final Duration BETWEEN_CALLS = Duration.ofMillis(250);

    private final World world;
    private final SimulatedCluster cluster;
    private final Calls calls;

    BackgroundWork(World world, SimulatedCluster cluster, Calls calls) {
        this.world = world;
        this.cluster = cluster;
        this.calls = calls;
    }

    /// A cut must be taken, and a follower must get from its cursor to that cut.
    void requireStreamToCatchUp(String cursor, boolean mayBePruned, Duration patience) {
        Call.Builder cut = Call.newBuilder().setCut(CutRequest.newBuilder().setFollow(true));
        long number = askUntil("a cut is taken", cut, Answer::hasCut).getCut().getNumber();
        long deadline = world.nowNanos() + patience.toNanos();
        var request = ClusterChangesRequest.newBuilder().setCursor(cursor).setWait(Durations.fromSeconds(1));
        while (world.nowNanos() < deadline) {
            Answer page = askUntil(
                    "the cluster's stream gives a page",
                    Call.newBuilder().setClusterChanges(request),
                    answer -> answer.hasClusterChanges()
                            || (mayBePruned && answer.getFailure().getCode() == Status.Code.OUT_OF_RANGE.value()));
            if (page.hasFailure()
                    || page.getClusterChanges().getEventsList().stream()
                            .anyMatch(event -> event.getResolved() >= number)) {
                return;
            }
            request.setCursor(page.getClusterChanges().getCursor());
        }
        throw new AssertionError("waited in vain until the cluster's stream reaches cut " + number);
    }

    /// It leaves these collections with no changes at all.
    void requirePruning(List<String> collections) {
        Retention brief =
                Retention.newBuilder().setChanges(Durations.fromSeconds(1)).build();
        var set = cluster.running().getFirst().nodeService().retain(brief);
        if (!world.runUntilSeen(set::isDone, Simulation.PATIENCE) || set.isCompletedExceptionally()) {
            throw new AssertionError("a quiet cluster did not take a retention: " + set);
        }
        for (String collection : collections) {
            var read = ReadRequest.newBuilder().setCollection(collection).addKeys("last");
            long revision = askUntil(collection + " is read", Call.newBuilder().setRead(read), Answer::hasRead)
                    .getRead()
                    .getRevision();
            var _ = askUntil(
                    collection + " is pruned",
                    Call.newBuilder()
                            .setChanges(ChangesRequest.newBuilder()
                                    .setCollection(collection)
                                    .setLimit(1)),
                    answer -> answer.getFailure().getPrunedThrough() >= revision);
        }
    }

    private Answer askUntil(String what, Call.Builder call, Predicate<Answer> isDone) {
        long deadline = world.nowNanos() + Simulation.PATIENCE.toNanos();
        List<Answer> answers = new ArrayList<>();
        while (world.nowNanos() < deadline) {
            answers.clear();
            calls.send(call.clone().setDeadlineMillis(10_000), result -> answers.add(result.heard()));
            if (world.runUntil(() -> !answers.isEmpty(), Simulation.PATIENCE) && isDone.test(answers.getFirst())) {
                return answers.getFirst();
            }
            world.runFor(BETWEEN_CALLS);
        }
        throw new AssertionError("waited in vain until " + what + ": " + answers);
    }
}
