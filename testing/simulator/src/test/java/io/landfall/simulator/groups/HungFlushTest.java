package io.landfall.simulator.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.core.wire.Encoder;
import io.landfall.replication.Groups;
import io.landfall.replication.RaftSettings;
import io.landfall.replication.log.Disk;
import io.landfall.replication.log.DurablePosition;
import io.landfall.replication.log.FileSharedLog;
import io.landfall.replication.log.SharedLog;
import io.landfall.replication.member.LogReplay;
import io.landfall.simulator.world.SimulatedFolder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A start holds the log since the last checkpoint on the heap, and a checkpoint waits for a flush.
class HungFlushTest {
    private static final long HEAP_BYTES = 48 << 20;

    @Test
    void aNodeLogsNoMoreThanItCouldReplayAndCatchesUpOnceItsFlushEnds() {
        Cluster cluster = new Cluster(1, 1, RaftSettings.defaults().forHeap(HEAP_BYTES));
        Cluster.FOUNDERS.forEach(node -> cluster.machine(node).configure(2, 1 << 20));
        cluster.bootAll().awaitConvergence();
        SharedLog hung = cluster.machine(0).process().log();
        SharedLog sound = cluster.machine(1).process().log();
        CompletableFuture<Void> hang = new CompletableFuture<>();
        cluster.flushesWaitFor.put(0, hang);
        cluster.extraEntryBytes = 100_000;

        cluster.await("the others go on", Duration.ofMinutes(5), () -> sound.end() > HEAP_BYTES * 2 / 3);

        assertThat(hung.end()).isLessThan(HEAP_BYTES / 2);
        cluster.extraEntryBytes = 0;
        hang.complete(null);
        cluster.awaitConvergence();
    }

    /// See "An overload can still move leaders" among the known issues. The leader's log is as quick as any, and its
    /// checkpoint is only a few seconds late, as when its store is short of CPU.
    @Test
    void knownIssueALeaderWhoseCheckpointIsLateStepsDownAsIfItsDiskHadStalled() {
        Cluster cluster = new Cluster(1, 1, RaftSettings.defaults().forHeap(HEAP_BYTES));
        Cluster.FOUNDERS.forEach(node -> cluster.machine(node).configure(2, 1 << 20));
        cluster.bootAll().awaitConvergence();
        SharedLog log = cluster.machine(0).process().log();
        CompletableFuture<Void> late = new CompletableFuture<>();
        cluster.flushesWaitFor.put(0, late);
        cluster.depth = 4;
        cluster.extraEntryBytes = 100_000;
        cluster.await("the log is as long as it may be", Duration.ofMinutes(1), () -> log.end() > 16 << 20);
        cluster.extraEntryBytes = 0;
        cluster.world.runFor(Duration.ofSeconds(4));
        late.complete(null);
        cluster.awaitConvergence();
        assertThat(cluster.count("stalls")).as("the scene").isZero();

        long steppedDown = cluster.count("disks_stalled");

        assertThatThrownBy(() -> assertThat(steppedDown).isZero()).isInstanceOf(AssertionError.class);
    }

    @Test
    void logsThatAreFarLongerThanTheHeapAreReplayedInPieces() {
        Cluster cluster = new Cluster(1, 3, RaftSettings.defaults());
        Cluster.FOUNDERS.forEach(node -> cluster.machine(node).configure(2, 1 << 20));
        cluster.bootAll().awaitConvergence();
        SharedLog log = cluster.machine(0).process().log();
        cluster.extraEntryBytes = 20_000;
        cluster.await("the log is long", Duration.ofMinutes(5), () -> log.end() > 8 << 20);
        cluster.extraEntryBytes = 0;

        Cluster.FOUNDERS.forEach(node -> cluster.machine(node).losePower());
        cluster.mostReplayBytes = 1 << 20;
        cluster.bootAll().awaitConvergence();

        assertThat(cluster.count("logs_discarded")).isZero();
    }

    /// With the larger limit, the replay has room for the whole log.
    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "16, false", "16, true"})
    void aMemberThatHasLostItsStateSetsAsideAllOfALongLogInPieces(int replayMiB, boolean canSalvage)
            throws IOException {
        Cluster cluster = formed();
        endWithALongLog(cluster);
        long logged = bytesAfterTheBase(cluster, 0);
        cluster.machine(0).folder().delete(SimulatedFolder.ROOT.resolve("state"));
        cluster.mostReplayBytes = (long) replayMiB << 20;
        cluster.canSalvage = canSalvage;

        cluster.boot(0);
        cluster.awaitConvergence();

        assertThat(cluster.setAsideEntryBytes).isGreaterThan(6 << 20).isEqualTo(logged);
        assertThat(cluster.largestSetAsideBytes).isLessThan(1 << 20);
    }

    @Test
    void entriesThatWereLeftInTheLogAreWrittenAgainWhileTheirMemberAwaitsItsState() throws IOException {
        trimWhileAMemberAwaitsItsState(9 << 20);
    }

    /// See "A node's log is not trimmed while a busy group waits for its damaged state" among the known issues.
    @Test
    void knownIssueTheyKeepTheLogIfTheyAreTooManyForTheHeap() {
        assertThatThrownBy(() -> trimWhileAMemberAwaitsItsState(1 << 20))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("the old log is trimmed");
    }

    private void trimWhileAMemberAwaitsItsState(long mostReplayBytes) throws IOException {
        Cluster cluster = formed();
        int quiet = 3;
        List<Integer> members = List.of(0, 5, 6, 7, 8);
        List<Integer> others = members.subList(1, members.size());
        others.forEach(cluster::boot);
        var runs = members.stream().map(node -> cluster.node(node).run()).toList();
        var placement = new Groups.Placement(1, new Groups.Birth(members, runs, true), members, 5);
        members.forEach(node -> cluster.place(node, quiet, placement));
        awaitALongLog(cluster);
        others.forEach(node -> cluster.machine(node).crash());
        SharedLog old = cluster.machine(0).process().log();
        cluster.await("the replay will leave entries out", Duration.ofMinutes(1), () -> old.end() > 18 << 20);
        cutThePower(cluster);
        long logged = bytesAfterTheBase(cluster, quiet);
        cluster.machine(0).folder().delete(SimulatedFolder.ROOT.resolve("state"));
        cluster.mostReplayBytes = mostReplayBytes;
        cluster.canSalvage = true;

        cluster.boot(0);
        SharedLog log = cluster.machine(0).process().log();
        long end = log.end();
        cluster.extraEntryBytes = 100_000;
        cluster.await("the old log is trimmed", Duration.ofMinutes(1), () -> log.start() > end);

        cluster.machine(0).losePower();
        assertThat(bytesAfterTheBase(cluster, quiet)).isGreaterThan(50_000).isEqualTo(logged);
    }

    @Test
    void aLogThatCannotBeReadAgainStopsTheNodeForItsDisk() throws IOException {
        Cluster cluster = formed();
        endWithALongLog(cluster);
        cluster.mostReplayBytes = 1 << 20;
        cluster.boot(0);

        Disk disk = cluster.machine(0).disk();
        for (String name : disk.list()) {
            try (Disk.File file = disk.open(name)) {
                file.write(0, ByteBuffer.allocate((int) file.size()));
            }
        }

        assertThatThrownBy(cluster::awaitConvergence)
                .hasStackTraceContaining("Check the disk, then start the node again");
    }

    @Test
    void aRestartAfterACheckpointThatHungGivesTheLogNoMoreRoom() {
        Cluster cluster = formed();
        CompletableFuture<Void> first = fillTheLog(cluster);
        long checkpoints = checkpoints(cluster);
        cluster.flushesWaitFor.put(0, new CompletableFuture<>());
        first.complete(null);
        cluster.await("the checkpoint ends", Duration.ofMinutes(1), () -> checkpoints(cluster) > checkpoints);

        cluster.machine(0).crash();
        cluster.boot(0);
        cluster.extraEntryBytes = 100_000;
        SharedLog sound = cluster.machine(1).process().log();
        cluster.await("the others go on", Duration.ofMinutes(5), () -> sound.end() > HEAP_BYTES);

        assertThat(cluster.machine(0).process().log().end()).isLessThan(HEAP_BYTES / 2);
    }

    @Test
    void aStalledNodeWhoseLogIsFullElectsNoLeaderThatWouldNeedItsEntries() {
        Cluster cluster = formed();
        var _ = fillTheLog(cluster);
        cluster.hangingReads.add(cluster.machine(0).process().store());
        cluster.world.runFor(Duration.ofSeconds(30));
        int leader = cluster.status(1).getFirst().leader();
        long elections = cluster.count("elections_won");

        List.of(leader, leader % 4 + 1).forEach(node -> cluster.machine(node).crash());
        cluster.world.runFor(Duration.ofSeconds(30));

        assertThat(cluster.count("elections_won")).isEqualTo(elections);
        cluster.boot(leader);
        cluster.awaitWrites(Duration.ofSeconds(30));
    }

    private static long checkpoints(Cluster cluster) {
        return cluster.node(0).counters().getOrDefault("checkpoints", 0L);
    }

    private static Cluster formed() {
        Cluster cluster = new Cluster(1, 1, RaftSettings.defaults().forHeap(HEAP_BYTES));
        Cluster.FOUNDERS.forEach(node -> cluster.machine(node).configure(2, 1 << 20));
        cluster.bootAll().awaitConvergence();
        return cluster;
    }

    /// Returns what the flush of node 0 waits for.
    private static CompletableFuture<Void> fillTheLog(Cluster cluster) {
        SharedLog log = cluster.machine(0).process().log();
        CompletableFuture<Void> hang = new CompletableFuture<>();
        cluster.flushesWaitFor.put(0, hang);
        cluster.extraEntryBytes = 100_000;
        cluster.await("the log is full", Duration.ofMinutes(5), () -> log.end() > HEAP_BYTES / 3);
        cluster.extraEntryBytes = 0;
        return hang;
    }

    private static void endWithALongLog(Cluster cluster) {
        awaitALongLog(cluster);
        cutThePower(cluster);
    }

    private static void awaitALongLog(Cluster cluster) {
        SharedLog log = cluster.machine(0).process().log();
        cluster.extraEntryBytes = 20_000;
        cluster.await("it has a checkpoint", Duration.ofMinutes(5), () -> log.end() > 7 << 20);
        cluster.flushesWaitFor.put(0, new CompletableFuture<>());
        cluster.await("the log is long", Duration.ofMinutes(5), () -> log.end() > 14 << 20);
    }

    private static void cutThePower(Cluster cluster) {
        cluster.extraEntryBytes = 0;
        cluster.machine(0).losePower();
        cluster.flushesWaitFor.clear();
    }

    /// The size that the entries on the disk of node 0 would have in `set-aside/`.
    private static long bytesAfterTheBase(Cluster cluster, int group) {
        LogReplay replay = new LogReplay();
        record Inline(Executor writer, Executor background, Executor upkeep) implements FileSharedLog.Workers {}
        Inline inline = new Inline(Runnable::run, Runnable::run, Runnable::run);
        Disk copy = cluster.machine(0).disk().copy();
        try (var log = new FileSharedLog(copy, new DurablePosition.InMemory(), inline, new Random(1), 1 << 20)) {
            var _ = log.replay(replay);
        }
        Encoder entries = new Encoder();
        replay.forEachEntry(
                group,
                (index, term, entry) ->
                        entries.number(index).number(term).number(0).array(entry));
        return entries.size();
    }
}
