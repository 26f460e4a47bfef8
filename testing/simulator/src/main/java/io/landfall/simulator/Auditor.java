package io.landfall.simulator;

import com.google.protobuf.util.Durations;
import io.grpc.Status;
import io.landfall.api.Call;
import io.landfall.api.CatchUpRequest;
import io.landfall.api.CatchUpResponse;
import io.landfall.api.ClusterChangesRequest;
import io.landfall.api.CollectionCut;
import io.landfall.api.CutRequest;
import io.landfall.api.Entry;
import io.landfall.api.Part;
import io.landfall.api.ScanRequest;
import io.landfall.api.ScanResponse;
import io.landfall.api.SnapshotRequest;
import io.landfall.api.SnapshotResponse;
import io.landfall.api.Transaction;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Moves money between collections, and keeps asking for snapshots in which it must balance. It also asks for cuts and
/// follows the cluster, for the checker to judge.
final class Auditor {
    /// Each of its transactions adds to this key of two collections, and notes the amount under the prefix.
    private static final String BALANCE = "money";

    private static final String NOTES = "money/";

    private final World world;
    private final Calls calls;
    private final SimulatedWorkload workload;
    private final Diary diary;
    private String cursor = "";
    private boolean following;
    private int transfers;

    Auditor(World world, Calls calls, SimulatedWorkload workload, Diary diary) {
        this.world = world;
        this.calls = calls;
        this.workload = workload;
        this.diary = diary;
    }

    /// Call with each burst of bookings, so that cuts fall among open transactions.
    void burst() {
        if (workload.collections().isEmpty()) {
            return;
        }
        for (int i = 0; i < 3; i++) {
            soon(this::transfer);
        }
        soon(this::snapshot);
        soon(() -> calls.send(
                Call.newBuilder().setCut(CutRequest.newBuilder().addAllCollections(workload.collections())),
                result -> count("cuts_shown", result.heard().hasCut())));
        if (!following) {
            following = true;
            follow();
        }
    }

    /// How far it has followed the cluster's stream.
    String cursor() {
        return cursor;
    }

    private void soon(Runnable call) {
        world.after(world.nanosBetween(Duration.ofMillis(1), Duration.ofMillis(40)), () -> {
            if (!workload.hasStopped()) {
                call.run();
            }
        });
    }

    private void transfer() {
        List<String> collections = new ArrayList<>(workload.collections());
        Collections.shuffle(collections, world.random());
        Transaction.Builder transfer =
                Transaction.newBuilder().setId("transfer" + transfers++).setAtomic(workload.drawAtomic());
        long amount = world.random().nextInt(1, 1000);
        for (String collection : collections.subList(0, Math.min(2, collections.size()))) {
            amount = -amount;
            Part.Builder part = transfer.addPartsBuilder().setCollection(collection);
            part.addActionsBuilder().getAddBuilder().setKey(BALANCE).setDelta(amount);
            part.addActionsBuilder()
                    .getPutBuilder()
                    .setKey(NOTES + transfer.getId())
                    .setInt(amount);
        }
        calls.send(Call.newBuilder().setSubmit(transfer), _ -> {});
    }

    /// As a client takes one of any size.
    private void snapshotInSteps(String collection) {
        calls.send(Call.newBuilder().setScan(ScanRequest.newBuilder().setCollection(collection)), scanned -> {
            ScanResponse page = scanned.heard().getScan();
            if (!scanned.heard().hasScan() || !page.getNextPageToken().isEmpty()) {
                return;
            }
            Map<String, Long> keys = new HashMap<>();
            page.getEntriesList().forEach(entry -> keys.put(entry.getKey(), entry.getInt()));
            calls.send(Call.newBuilder().setCut(CutRequest.newBuilder().addCollections(collection)), taken -> {
                if (taken.heard().hasCut()) {
                    catchUp(taken.heard().getCut().getCollections(0), page.getRevision(), keys);
                }
            });
        });
    }

    private void catchUp(CollectionCut cut, long after, Map<String, Long> keys) {
        calls.send(
                Call.newBuilder()
                        .setCatchUp(CatchUpRequest.newBuilder().setCut(cut).setAfter(after)),
                result -> {
                    if (result.failedWith(Status.Code.INVALID_ARGUMENT)) {
                        throw new AssertionError(result + " was refused a cut of its own cluster: " + result.heard());
                    }
                    CatchUpResponse page = result.heard().getCatchUp();
                    page.getEntriesList().forEach(entry -> keys.put(entry.getKey(), entry.getInt()));
                    count("snapshots_caught_up", page.getEntriesCount() > 0);
                    long noted = keys.entrySet().stream()
                            .filter(entry -> entry.getKey().startsWith(NOTES))
                            .mapToLong(Map.Entry::getValue)
                            .sum();
                    if (page.getDone() && keys.getOrDefault(BALANCE, 0L) != noted) {
                        throw new AssertionError(result + " does not balance at " + cut + ": " + keys);
                    } else if (result.heard().hasCatchUp() && !page.getDone()) {
                        catchUp(cut, page.getAfter(), keys);
                    }
                });
    }

    /// The checker sees to it that a note is in both collections or in neither.
    private void snapshot() {
        if (world.chance(0.3)) {
            snapshotInSteps(world.pick(workload.collections()));
        }
        SnapshotRequest.Builder request = SnapshotRequest.newBuilder();
        for (String collection : workload.collections()) {
            request.addReadsBuilder().setCollection(collection).addKeys(BALANCE);
            request.addScansBuilder().setCollection(collection).setPrefix(world.chance(0.5) ? "" : NOTES);
        }
        calls.send(Call.newBuilder().setSnapshot(request), result -> {
            SnapshotResponse snapshot = result.heard().getSnapshot();
            count("snapshots", result.heard().hasSnapshot());
            for (int i = 0; i < snapshot.getReadsCount(); i++) {
                Entry balance = snapshot.getReads(i).getEntries(0);
                long noted = snapshot.getScans(i).getEntriesList().stream()
                        .filter(entry -> entry.getKey().startsWith(NOTES))
                        .mapToLong(Entry::getInt)
                        .sum();
                if (balance.getInt() != noted) {
                    throw new AssertionError(result + " does not balance: " + snapshot);
                }
                count("snapshot_counters_patched", balance.getRevision() == 1L << 62);
            }
        });
    }

    private void follow() {
        if (workload.hasStopped()) {
            following = false;
            return;
        }
        var request = ClusterChangesRequest.newBuilder()
                .setCursor(cursor)
                .setLimit(world.pick(List.of(0, 0, 1, 7)))
                .setWait(Durations.fromSeconds(1));
        calls.send(Call.newBuilder().setClusterChanges(request), result -> {
            if (result.heard().hasClusterChanges() || result.failedWith(Status.Code.OUT_OF_RANGE)) {
                cursor = result.heard().getClusterChanges().getCursor();
            }
            result.heard()
                    .getClusterChanges()
                    .getEventsList()
                    .forEach(event -> count("streamed", event.hasTransaction()));
            world.after(result.heard().hasClusterChanges() ? 0 : 100_000_000, this::follow);
        });
    }

    private void count(String name, boolean happened) {
        if (happened) {
            diary.count(name);
        }
    }
}
