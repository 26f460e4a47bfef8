package io.landfall.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.BackupRequest;
import io.landfall.api.Call;
import io.landfall.api.Change;
import io.landfall.api.CutRequest;
import io.landfall.api.CutResponse;
import io.landfall.api.Entry;
import io.landfall.api.Fate;
import io.landfall.api.Outcome;
import io.landfall.api.OutcomeRequest;
import io.landfall.api.PartialsRequest;
import io.landfall.api.Reason;
import io.landfall.api.RestoreBatch;
import io.landfall.api.ScanRequest;
import io.landfall.api.ScanResponse;
import io.landfall.api.Write;
import io.landfall.backup.Backup;
import io.landfall.backup.BackupException;
import io.landfall.backup.BackupFolder;
import io.landfall.backup.Reporter;
import io.landfall.backup.Restore;
import io.landfall.backup.RestorePlan;
import io.landfall.backup.Target;
import io.landfall.checker.Checker;
import io.landfall.checker.History;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import io.landfall.checker.facts.Rules;
import io.landfall.simulator.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Snapshots, the cluster's stream and a backup go on through every fault, and the backup's command keeps being killed.
/// One of its cuts is then restored, through crashes, and compared with what the clients of the first cluster were
/// told.
class BackupSimulationTest {
    private static final long FIRST_SEED = Long.getLong("backup.firstSeed", 10_000);
    private static final int SEEDS = Integer.getInteger("backup.seeds", 12);

    /// So small that every group takes many, and that they fit the simulator's small messages.
    private static final int BATCH_BYTES = 512;

    static final Reporter SILENT = new Reporter() {
        @Override
        public void say(String sentence) {}

        @Override
        public void begin(String stage, long bytes) {}

        @Override
        public void advance(long bytes) {}
    };

    private final Map<String, Long> counts = new ConcurrentHashMap<>();

    @Test
    void everyCutIsConsistentAndRestoresToWhatClientsWereTold(@TempDir Path folders) {
        List<Long> seeds = LongStream.iterate(FIRST_SEED, seed -> seed + 1)
                .filter(Simulation::takesCuts)
                .limit(SEEDS)
                .boxed()
                .toList();
        Map<Long, String> failures = new ConcurrentHashMap<>();
        seeds.parallelStream().forEach(seed -> {
            try {
                play(seed, new BackupFolder(folders.resolve("seed" + seed)));
            } catch (RuntimeException | AssertionError e) {
                failures.put(seed, e + "\n");
            }
        });

        System.out.println(new TreeMap<>(counts));
        assertThat(failures).isEmpty();
        assertThat(counts)
                .containsKeys("snapshots", "cuts_shown", "streamed", "restored", "restore_resumed", "undone", "kept");
    }

    private void play(long seed, BackupFolder folder) {
        List<Long> cuts = new ArrayList<>();
        Simulation.Result result =
                Simulation.run(seed, null, (world, cluster, time) -> keepBackingUp(world, cluster, time, folder, cuts));
        if (result.failure() != null) {
            throw new AssertionError(result.failure());
        }
        result.counts().forEach((name, count) -> {
            if (count > 0 && name.matches("cut.*|snapshot.*|streamed|last_withdrawn")) {
                counts.merge(name, count, Long::sum);
            }
        });
        if (!cuts.isEmpty()) {
            new Restored(seed, result.history()).check(folder, cuts);
        }
    }

    private static void keepBackingUp(
            World world, SimulatedCluster cluster, Duration time, BackupFolder folder, List<Long> cuts) {
        for (long end = world.nowNanos() + time.toNanos(); world.nowNanos() < end; ) {
            long life =
                    Math.min(end - world.nowNanos(), world.nanosBetween(Duration.ofMillis(5), Duration.ofSeconds(10)));
            try {
                var _ = Backup.run(
                        new SimulatedAccess(world, cluster, life),
                        folder,
                        world.chance(0.1),
                        SILENT,
                        chain -> cuts.add(chain.last().cut()));
            } catch (SimulatedAccess.Killed | BackupException.FellBehind _) {
                // The operator starts it again.
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private void count(String name) {
        counts.merge(name, 1L, Long::sum);
    }

    /// A second cluster, in a world of its own.
    private final class Restored {
        private final World world;
        private final History history;
        private final Facts facts;
        private final Set<String> undone = new HashSet<>();

        /// The IDs that it says have landed.
        private final Set<String> landed = new HashSet<>();

        private final Set<String> openPartials = new HashSet<>();

        Restored(long seed, History history) {
            world = new World(~seed);
            this.history = history;
            facts = new Facts(history);
        }

        void check(BackupFolder folder, List<Long> cuts) {
            RestorePlan plan = RestorePlan.choose(folder, new Target.AtCut(world.pick(cuts)), SILENT);
            SimulatedCluster cluster = new SimulatedCluster(world, Plans.idle(plan.ledgerShards(), List.of()));
            cluster.members().forEach(Host::start);
            assertThat(world.runUntilSeen(cluster::isWhole, Simulation.PATIENCE))
                    .isTrue();
            restore(cluster, plan);
            SimulatedAccess access =
                    new SimulatedAccess(world, cluster, Duration.ofMinutes(30).toNanos());
            Set<String> expired = new HashSet<>();
            facts.dossiers().forEach(dossier -> checkOutcome(access, dossier, expired));
            checkPartials(access);
            // Nothing else says whether a name that has expired is in the cut.
            if (expired.isEmpty()) {
                checkOrder();
                checkKeys(access);
                sendEverythingAgain(access);
                checkKeys(access);
                count("restored");
            }
            cluster.switchOff();
        }

        private void restore(SimulatedCluster cluster, RestorePlan plan) {
            for (long life = 20_000_000; life < 10 * Simulation.PATIENCE.toNanos(); life = life * 3 / 2) {
                try {
                    undone.clear();
                    var _ = Restore.run(
                            new SimulatedAccess(world, cluster, life),
                            plan,
                            SILENT,
                            each -> undone.add(each.id()),
                            BATCH_BYTES);
                    return;
                } catch (SimulatedAccess.Killed _) {
                    count("restore_resumed");
                    if (isRestored(cluster)) {
                        return;
                    }
                    if (cluster.running().size() == 5 && world.chance(0.2)) {
                        Host victim = world.pick(cluster.running());
                        victim.machine.losePower();
                        cluster.restartLater(victim);
                    }
                }
            }
            throw new AssertionError("the restore never finished");
        }

        /// Whether the last batch landed, though its sender did not hear so.
        private boolean isRestored(SimulatedCluster cluster) {
            world.runFor(Duration.ofSeconds(2));
            return new SimulatedAccess(world, cluster, Simulation.PATIENCE.toNanos())
                    .step(BackupRequest.newBuilder().setGroup(1).setLoad(RestoreBatch.getDefaultInstance()))
                    .getProgress()
                    .getFinished();
        }

        private void checkOutcome(SimulatedAccess access, Dossier dossier, Set<String> expired) {
            Answer answer = access.call(
                    Call.newBuilder().setLookup(OutcomeRequest.newBuilder().setId(dossier.id())));
            Outcome now = answer.getOutcome();
            if (answer.getFailure().getCode() == Status.Code.OUT_OF_RANGE.value()) {
                expired.add(dossier.id());
            } else if (undone.contains(dossier.id())) {
                assertThat(now.getReason()).as(dossier.id()).isEqualTo(Reason.UNDONE);
                assertThat(now.getFate().getState()).as(dossier.id()).isEqualTo(Fate.State.LOST);
                count("undone");
            } else if (answer.hasOutcome()) {
                if (dossier.isFinal()) {
                    assertThat(List.of(now.getOutcome(), now.getReason(), now.getTime()))
                            .as(dossier.id())
                            .isEqualTo(List.of(
                                    dossier.outcome().getOutcome(),
                                    dossier.outcome().getReason(),
                                    dossier.outcome().getTime()));
                }
                if (now.getOutcome() != Outcome.Kind.LOST) {
                    landed.add(dossier.id());
                    count("kept");
                }
                if (now.getOutcome() == Outcome.Kind.PARTIAL && !now.hasClosure()) {
                    openPartials.add(dossier.id());
                    count(dossier.closed().isPresent() ? "partial_reopened" : "partial_kept");
                }
                assertThat(undone).doesNotContain(now.getClosure().getRepair());
            }
        }

        private void checkPartials(SimulatedAccess access) {
            assertThat(access.call(Call.newBuilder()
                                    .setPartials(PartialsRequest.newBuilder().setLimit(1000)))
                            .getPartials()
                            .getPartialsList())
                    .map(Outcome::getId)
                    .containsExactlyInAnyOrderElementsOf(openPartials);
        }

        /// Has the checker judge those IDs as a cut that the first cluster showed.
        private void checkOrder() {
            CutResponse.Builder cut = CutResponse.newBuilder();
            for (String collection : facts.collections()) {
                cut.addCollectionsBuilder()
                        .setCollection(collection)
                        .addAllAlso(
                                changesKept(collection).map(Change::getRevision).toList());
            }
            History.Builder judged = History.builder(history.conditions());
            history.operations().forEach(judged::add);
            judged.add(new Operation(
                    -1,
                    0,
                    Long.MAX_VALUE / 2,
                    Call.newBuilder().setCut(CutRequest.getDefaultInstance()).build(),
                    Answer.newBuilder().setCut(cut).build()));
            assertThat(Checker.check(judged.build()).broken())
                    .noneMatch(verdict -> verdict.promise().equals("serializable"));
        }

        private Stream<Change> changesKept(String collection) {
            return facts.order(collection).changes().stream()
                    .filter(change -> landed.contains(change.getTransaction()));
        }

        private void checkKeys(SimulatedAccess access) {
            for (String collection : facts.collections()) {
                Map<String, Entry> expected = new TreeMap<>();
                changesKept(collection)
                        .forEach(change -> change.getWritesList().forEach(write -> {
                            Entry.Builder entry =
                                    facts.order(collection).entryAt(write.getKey(), change.getRevision()).toBuilder();
                            long delta = write.getInt()
                                    - facts.order(collection)
                                            .entryAt(write.getKey(), change.getRevision() - 1)
                                            .getInt();
                            long sum = expected.getOrDefault(write.getKey(), Entry.getDefaultInstance())
                                            .getInt()
                                    + delta;
                            expected.put(
                                    write.getKey(),
                                    (isAdd(collection, change, write) ? entry.setInt(sum) : entry).build());
                        }));
                expected.values().removeIf(entry -> entry.getRevision() == 0);
                ScanResponse page = access.call(Call.newBuilder()
                                .setScan(ScanRequest.newBuilder()
                                        .setCollection(collection)
                                        .setLimit(10_000)))
                        .getScan();
                assertThat(page.getEntriesList())
                        .as(collection)
                        .map(Entry::getKey)
                        .containsExactlyElementsOf(expected.keySet());
                for (Entry found : page.getEntriesList()) {
                    Entry wanted = requireNonNull(expected.get(found.getKey()));
                    boolean isPatched = found.getRevision() == page.getRevision()
                            || !wanted.equals(facts.order(collection).entryAt(wanted.getKey(), wanted.getRevision()));
                    assertThat(found)
                            .as(collection)
                            .isEqualTo(
                                    isPatched
                                            ? wanted.toBuilder()
                                                    .setRevision(page.getRevision())
                                                    .build()
                                            : wanted);
                    count(isPatched ? "restored_counters_patched" : "restored_keys");
                }
            }
        }

        private boolean isAdd(String collection, Change change, Write write) {
            return requireNonNull(facts.dossier(change.getTransaction())).parts().stream()
                    .filter(part -> part.getCollection().equals(collection)
                            && Rules.wrote(part, facts.order(collection), change.getRevision()))
                    .flatMap(part -> part.getActionsList().stream())
                    .anyMatch(action -> action.getAdd().getKey().equals(write.getKey()));
        }

        private void sendEverythingAgain(SimulatedAccess access) {
            facts.dossiers().stream()
                    .filter(dossier -> landed.contains(dossier.id()) || undone.contains(dossier.id()))
                    .flatMap(dossier -> dossier.submits().stream())
                    .forEach(submit -> access.call(submit.call().toBuilder()));
        }
    }
}
