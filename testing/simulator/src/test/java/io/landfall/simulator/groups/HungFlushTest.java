package io.landfall.simulator.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.replication.RaftSettings;
import io.landfall.replication.log.SharedLog;
import io.landfall.simulator.world.SimulatedFolder;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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

    /// See "A copy in `set-aside/` can lack a long log's entries" among the known issues.
    @Test
    void knownIssueAMemberThatHasLostItsStateSetsAsideOnlyTheEndOfALongLog() throws IOException {
        Cluster cluster = new Cluster(1, 1, RaftSettings.defaults().forHeap(HEAP_BYTES));
        Cluster.FOUNDERS.forEach(node -> cluster.machine(node).configure(2, 1 << 20));
        cluster.bootAll().awaitConvergence();
        SharedLog log = cluster.machine(0).process().log();
        cluster.extraEntryBytes = 20_000;
        cluster.await("it has a checkpoint", Duration.ofMinutes(5), () -> log.end() > 7 << 20);
        cluster.flushesWaitFor.put(0, new CompletableFuture<>());
        cluster.await("the log is long", Duration.ofMinutes(5), () -> log.end() > 14 << 20);
        cluster.extraEntryBytes = 0;

        cluster.machine(0).losePower();
        cluster.flushesWaitFor.clear();
        cluster.machine(0).folder().delete(SimulatedFolder.ROOT.resolve("state"));
        cluster.mostReplayBytes = 1 << 20;
        cluster.boot(0);
        cluster.awaitConvergence();

        assertThat(cluster.setAsideEntryBytes).as("the scene").isPositive();
        assertThatThrownBy(() -> assertThat(cluster.setAsideEntryBytes).isGreaterThan(6 << 20))
                .isInstanceOf(AssertionError.class);
    }
}
