package io.landfall.simulator;

import static io.landfall.simulator.BackupSimulationTest.SILENT;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.landfall.api.BackupRequest;
import io.landfall.api.BackupResponse;
import io.landfall.api.Call;
import io.landfall.api.Outcome;
import io.landfall.api.Reason;
import io.landfall.api.Retention;
import io.landfall.backup.BackedUpLandings;
import io.landfall.backup.Backup;
import io.landfall.backup.BackupFolder;
import io.landfall.backup.Chain;
import io.landfall.backup.ClusterAccess;
import io.landfall.backup.Restore;
import io.landfall.backup.RestorePlan;
import io.landfall.backup.Rotation;
import io.landfall.backup.Soundness;
import io.landfall.backup.Target;
import io.landfall.core.directory.Catalog;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.ClusterVersion;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Some groups never answer a backup, while the others go on confirming transactions.
class OutageBackupTest {
    private static final int SHARDS = 3;
    private static final int MONEY = SHARDS + 1;

    @AutoClose
    private final BackupScene old = new BackupScene(1, SHARDS);

    @AutoClose
    private final BackupScene restored = new BackupScene(2, SHARDS);

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final AtomicInteger cuts = new AtomicInteger();
    private final Path folder;

    private volatile Predicate<BackupRequest.Builder> isUnanswered = _ -> false;
    private volatile boolean isKilled;

    OutageBackupTest(@TempDir Path folder) {
        this.folder = folder;
    }

    @BeforeEach
    void backUp() throws IOException {
        old.access.create("money");
        old.commit("early", "money");
        old.backUp(folder);
    }

    @AfterEach
    void kill() {
        isKilled = true;
        threads.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aFollowerSavesEveryOtherShardAndTheCatalog(int dead) {
        var _ = follow();
        await(() -> cuts.get() > 1);
        isUnanswered = step -> step.getGroup() == dead;

        List<String> paid = payOutside(dead);
        inTheWorld(() -> {
            old.access.create("later");
            old.commit(nameOutside(dead), "later");
            return true;
        });
        await(() -> saved().containsAll(paid) && saved().contains(nameOutside(dead)));
        await(() -> String.join(" ", warnings()).contains("ledger/" + (dead - 1)));
        kill();

        assertThat(restored.restore(folder, new Target.Latest())).containsAll(paid);
        assertThat(paid).allMatch(id -> restored.add(id, "money").getReason() == Reason.UNDONE);
        assertThat(restored.counter("later")).isZero();
    }

    /// As with many busy collections. The outcomes that are saved meanwhile keep the old chain ahead of the new one.
    @Test
    void aNewFullBackupTakesOverThoughEachTryIsSlow() {
        Stopwatch waited = Stopwatch.createUnstarted();
        AtomicInteger taken = new AtomicInteger();
        AtomicInteger paid = new AtomicInteger();
        isUnanswered = step -> {
            // The first two cuts are for the follower's start and for the draft's verification.
            if (!step.hasTakeCut() || taken.incrementAndGet() <= 2) {
                return false;
            }
            old.commit("paid-" + paid.incrementAndGet(), "money");
            if ((waited.isRunning() ? waited : waited.start()).elapsed().toSeconds() < 7) {
                return true;
            }
            waited.reset();
            return false;
        };
        Rotation rotation = SimulatedBucket.rotation(Duration.ofSeconds(1), null);
        Predicate<Chain> isTheFirst = chain -> chain.name().equals("full-000001");

        Future<?> follower = threads.submit(
                () -> Backup.run(new Patient(), new BackupFolder(folder), false, rotation, SILENT, isTheFirst));
        await(follower::isDone);
        kill();

        assertThat(follower).succeedsWithin(Duration.ZERO);
        assertThat(restored.restore(folder, new Target.Latest())).isEmpty();
        assertThat(restored.counter("money")).isEqualTo(1 + paid.get());
    }

    @Test
    void aFollowerThatStartsWithoutTheDirectoryOrAShardSavesTheOthersAndRecovers() {
        isUnanswered = step -> step.getDescribe() || step.getGroup() == 2;
        List<String> paid = payOutside(2);

        var _ = follow();
        await(() -> saved().containsAll(paid));
        assertThat(String.join(" ", warnings())).contains("the directory", "ledger/1");

        isUnanswered = _ -> false;
        await(() -> cuts.get() > 0 && warnings().isEmpty());
        kill();
        assertThat(restored.restore(folder, new Target.Latest())).isEmpty();
        assertThat(restored.counter("money")).isEqualTo(1 + paid.size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeadCollectionHoldsUpNoOutcomeEvenAfterAFullBackupHasFailedOnIt(boolean leavesAGap) {
        old.access.beforeStep = step -> {
            if (step.getGroup() == MONEY) {
                throw new SimulatedAccess.Killed();
            }
        };
        assertThatThrownBy(() -> old.backUpInFull(folder, leavesAGap)).isInstanceOf(SimulatedAccess.Killed.class);
        isUnanswered = step -> step.getGroup() == MONEY;
        var _ = follow();

        List<String> paid = payOutside(0);
        await(() -> saved().containsAll(paid));
        kill();

        assertThat(restored.restore(folder, new Target.Latest())).containsExactlyInAnyOrderElementsOf(paid);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPlainOrFullBackupSavesWhatAnswersBeforeItFails(boolean full) {
        List<String> paid = payOutside(1);
        old.access.beforeStep = step -> {
            if (step.getDescribe() || step.getGroup() == 1) {
                throw new SimulatedAccess.Killed();
            }
        };

        assertThatThrownBy(() -> Backup.run(old.access, new BackupFolder(folder), full, SILENT, _ -> false))
                .isInstanceOf(SimulatedAccess.Killed.class);

        assertThat(restored.restore(folder, new Target.Latest())).containsExactlyInAnyOrderElementsOf(paid);
        assertThat(warnings())
                .satisfiesExactly(
                        first -> assertThat(first).contains("the directory ends early"),
                        second -> assertThat(second).contains("of ledger/0 ends early"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"open", "open~2"})
    void aConfirmedAtomicCommitThatStaysOpenIsListedOnceAndCannotLandAgain(String id) throws IOException {
        confirmWithoutClosing(id);
        old.commit("closed", "money");
        failToBackUp();
        failToBackUp();

        assertThat(new BackupFolder(folder).chains().getLast().get().verify(_ -> {}))
                .isEqualTo(Soundness.VERIFIED);
        assertThat(restoreListing(new Target.Latest())).containsExactlyInAnyOrder(id + " PENDING", "closed COMMITTED");
        assertThat(submitAtomic(id).getReason()).isEqualTo(Reason.UNDONE);
        assertThat(submitAtomic("open").getOutcome()).isEqualTo(Outcome.Kind.LOST);
        assertThat(restored.counter("stock")).isZero();
        assertThat(restored.counter("money")).isEqualTo(1);
    }

    @Test
    void aFollowerSavesEachOpenTicketOnce() {
        var _ = follow();
        await(() -> cuts.get() > 1);
        List<String> paid = inTheWorld(() -> {
            confirmWithoutClosing("open");
            return payOutside(0);
        });
        AtomicInteger asked = new AtomicInteger();
        int shard = Catalog.shardOf(Bytes.of("open"), SHARDS);
        var _ = inTheWorld(() -> {
            old.access.beforeStep = step -> asked.addAndGet(step.hasOpenFrom() && step.getGroup() == shard ? 1 : 0);
            return true;
        });
        await(() -> saved().containsAll(paid) && asked.get() >= 4);
        long bytes = new BackupFolder(folder).chains().getLast().get().bytes();
        int before = asked.get();
        await(() -> asked.get() >= before + 3);
        kill();

        assertThat(new BackupFolder(folder).chains().getLast().get().bytes()).isEqualTo(bytes);
        assertThat(restoreListing(new Target.Latest())).containsOnlyOnce("open PENDING");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void anOpenTicketThatThenCommitsIsListedOnceAfterAnEarlierCut(boolean full, boolean leavesAGap) throws IOException {
        long earlier = old.backUp(folder);
        confirmWithoutClosing("open");
        failToBackUp();
        old.setFaults("");
        old.pass(20);
        var _ = full ? old.backUpInFull(folder, leavesAGap) : old.backUp(folder);

        assertThat(restoreListing(new Target.AtCut(earlier))).containsExactly("open COMMITTED");
    }

    @Test
    void anOpenTicketThatThenCommitsIsKeptByALaterCut() throws IOException {
        confirmWithoutClosing("open");
        failToBackUp();
        old.setFaults("");
        old.pass(20);
        old.backUp(folder);

        assertThat(restoreListing(new Target.Latest())).isEmpty();
        assertThat(restored.lookUp("open").getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
        assertThat(restored.counter("stock")).isEqualTo(1);
    }

    /// A successor cannot tell whether its ticket was confirmed until every collection has answered.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anInheritedTicketIsListedUntilItIsKnownToBeLost(boolean isLost) throws IOException {
        old.access.create("stock");
        long earlier = old.backUp(folder);
        old.setFaults("stalls { step: PEND collection: 'stock' }");
        send("timeout { seconds: 20 } " + atomic("open"));
        old.cluster.members().forEach(each -> each.machine.losePower());
        old.cluster.members().forEach(Host::start);
        assertThat(old.world.runUntil(
                        () -> old.cluster.running().size()
                                == old.cluster.members().size(),
                        Duration.ofMinutes(1)))
                .isTrue();
        old.setFaults("stalls { step: INQUIRE collection: 'stock' }");
        old.pass(20);
        failToBackUp();
        if (isLost) {
            old.setFaults("");
            old.pass(20);
            old.backUp(folder);
        }

        assertThat(restoreListing(new Target.AtCut(earlier))).isEqualTo(isLost ? List.of() : List.of("open PENDING"));
        assertThat(restored.lookUp("open").getReason())
                .isEqualTo(isLost ? old.lookUp("open").getReason() : Reason.UNDONE);
    }

    @Test
    void aTransactionThatHasLandedInOneCollectionIsListedAndItsNameKeepsItsOtherLosses() {
        old.access.create("stock");
        old.setFaults("stalls { step: COMMIT collection: 'stock' }");
        send(atomic("open").replace("atomic: true", ""));
        assertThat(old.counter("money")).isEqualTo(2);
        assertThat(old.add("open~2", "money").getReason()).isEqualTo(Reason.OTHER_ATTEMPT);
        failToBackUp();

        assertThat(restoreListing(new Target.Latest())).containsExactly("open PENDING");
        assertThat(restored.counter("money")).isEqualTo(1);
        assertThat(restored.lookUp("open").getReason()).isEqualTo(Reason.UNDONE);
        assertThat(restored.lookUp("open").getFate().getNextId()).isEqualTo("open~3");
    }

    @Test
    void noShardIsAskedForItsOpenTicketsBeforeTheUpgrade(@TempDir Path other) throws IOException {
        try (BackupScene early = new BackupScene(3, SHARDS, ClusterVersion.FIRST)) {
            early.access.create("money");
            early.backUp(other);
            early.commit("late", "money");
            early.access.beforeStep = step -> {
                if (step.getTakeCut() || step.hasOpenFrom()) {
                    throw new SimulatedAccess.Killed();
                }
            };
            assertThatThrownBy(() -> early.backUp(other)).isInstanceOf(SimulatedAccess.Killed.class);

            assertThat(restored.restore(other, new Target.Latest())).containsExactly("late");
            assertThatThrownBy(() -> early.newAccess()
                            .step(BackupRequest.newBuilder().setGroup(1).setOpenFrom(ByteString.EMPTY)))
                    .hasMessageContaining("copying open transactions");
        }
    }

    /// Waits for no answer.
    private void send(String submit) {
        Call call = Scene.parse("submit { " + submit + " }", Call.class);
        Host host = old.cluster.host(0);
        host.machine.process().after(0, () -> host.nodeService().call(List.of(call), _ -> {}));
        old.pass(2);
    }

    private void confirmWithoutClosing(String id) {
        old.access.create("stock");
        old.setFaults("stalls { step: COMMIT collection: 'stock' }");
        assertThat(old.call("submit { " + atomic(id) + " }").getOutcome().getOutcome())
                .isEqualTo(Outcome.Kind.COMMITTED);
    }

    private Outcome submitAtomic(String id) {
        return restored.call("submit { " + atomic(id) + " }").getOutcome();
    }

    private static String atomic(String id) {
        String add = "actions { add { key: 'n' delta: 1 } }";
        return "id: '" + id + "' atomic: true " + Scene.part("money", add) + Scene.part("stock", add);
    }

    private void failToBackUp() {
        old.pass(10);
        old.access.beforeStep = step -> {
            if (step.getTakeCut()) {
                throw new SimulatedAccess.Killed();
            }
        };
        assertThatThrownBy(() -> old.backUp(folder)).isInstanceOf(SimulatedAccess.Killed.class);
        old.access.beforeStep = _ -> {};
    }

    /// Returns each ID that it lists, with its outcome.
    private List<String> restoreListing(Target target) {
        List<String> listed = new ArrayList<>();
        RestorePlan plan = RestorePlan.choose(new BackupFolder(folder), target, SILENT);
        var _ = Restore.run(restored.access, plan, SILENT, each -> listed.add(each.id() + " " + each.outcome()));
        return listed;
    }

    /// The other backup is a process, since a lock on a file is held by a whole JVM.
    @Test
    void aFollowerThatWaitsForACutMakesWayForAFullBackup() throws Exception {
        var _ = follow();
        await(() -> cuts.get() > 1);
        isUnanswered = step -> step.getGroup() == 2;
        List<String> paid = payOutside(2);
        await(() -> saved().containsAll(paid));

        Process asker = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Asker.class.getName(),
                        folder.resolve("lock").toString())
                .start();
        try {
            assertThat(asker.waitFor(2, MINUTES)).isTrue();
            assertThat(asker.exitValue()).isZero();
        } finally {
            asker.destroyForcibly();
        }

        int before = cuts.get();
        isUnanswered = _ -> false;
        await(() -> cuts.get() > before);
    }

    /// Asks for a folder as a full backup does, and ends once it has it.
    static final class Asker {
        private Asker() {}

        static void main(String[] arguments) throws IOException {
            try (var lock = FileChannel.open(Path.of(arguments[0]), StandardOpenOption.WRITE)) {
                var _ = lock.lock(1, 1, false);
                var _ = lock.lock(0, 1, false);
            }
        }
    }

    private List<String> payOutside(int shard) {
        List<String> names = IntStream.range(0, 20)
                .mapToObj(i -> "pay-" + i)
                .filter(name -> Catalog.shardOf(Bytes.of(name), SHARDS) != shard)
                .toList();
        return inTheWorld(() -> {
            names.forEach(name -> old.commit(name, "money"));
            return names;
        });
    }

    private static String nameOutside(int shard) {
        return IntStream.range(0, 20)
                .mapToObj(i -> "other-" + i)
                .filter(name -> Catalog.shardOf(Bytes.of(name), SHARDS) != shard)
                .findFirst()
                .orElseThrow();
    }

    private Set<String> saved() {
        Set<String> names = new HashSet<>();
        BackedUpLandings landings = new BackedUpLandings(each -> names.add(each.id()));
        new BackupFolder(folder).chains().forEach(chain -> landings.read(chain.get()));
        return names;
    }

    private List<String> warnings() {
        return RestorePlan.choose(new BackupFolder(folder), new Target.Latest(), SILENT)
                .warnings();
    }

    private static void await(BooleanSupplier condition) {
        for (int tries = 0; !condition.getAsBoolean(); tries++) {
            assertThat(tries).as("the times that it has looked").isLessThan(1200);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
        }
    }

    private Future<?> follow() {
        return threads.submit(() ->
                Backup.run(new Patient(), new BackupFolder(folder), false, SILENT, _ -> cuts.incrementAndGet() > 0));
    }

    private synchronized <T> T inTheWorld(Supplier<T> action) {
        return action.get();
    }

    /// As the command's access is with `--follow`: calls overlap, and each waits for ever.
    private final class Patient implements ClusterAccess {
        @Override
        public BackupResponse step(BackupRequest.Builder request) {
            while (true) {
                if (tryStep(request).orElse(null) instanceof BackupResponse answer) {
                    return answer;
                }
            }
        }

        @Override
        public Optional<BackupResponse> tryStep(BackupRequest.Builder request) {
            sleep(Duration.ZERO);
            return inTheWorld(
                    () -> isUnanswered.test(request) ? Optional.empty() : Optional.of(old.access.step(request)));
        }

        @Override
        public void retain(Retention retention) {
            throw new AssertionError("the first backup has set it");
        }

        @Override
        public void revoke(String tokenId) {
            throw new AssertionError("only a restore revokes");
        }

        @Override
        public Executor executor() {
            return threads;
        }

        @Override
        public void sleep(Duration time) {
            if (isKilled) {
                throw new SimulatedAccess.Killed();
            }
            Uninterruptibles.sleepUninterruptibly(time.plusMillis(10));
            var _ = inTheWorld(() -> {
                old.access.sleep(time);
                return true;
            });
        }
    }
}
