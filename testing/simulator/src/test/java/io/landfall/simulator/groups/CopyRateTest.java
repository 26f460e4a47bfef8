package io.landfall.simulator.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.RaftSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Node 4 has been down for so long that it needs a copy of the one group. All times are simulated.
class CopyRateTest {
    private static final int BYTES_PER_SECOND = 2_000;

    /// In a page, a key and its value take about this much.
    private static final int ROW_BYTES = 25;

    /// A leader counts on a voter for ten heartbeats after its last answer, and two ticks are allowed on top.
    private static final Duration UNTIL_VOTERS_ARE_MISSED = Duration.ofMillis(2600);

    private Cluster cluster = new Cluster(1, 1, withSlowCopies());

    @Test
    void oneGroupGetsTheWholeRateOfItsNodeAndNoMore() {
        fallBehind();
        double seconds =
                (double) cluster.truth(0).last() / HashingMachine.ENTRIES_PER_ROW * ROW_BYTES / BYTES_PER_SECOND;
        long start = cluster.world.nowNanos();
        cluster.boot(4);
        cluster.await("the copy", Duration.ofMinutes(5), () -> cluster.count("catch_ups_by_copy") > 0);
        assertThat((cluster.world.nowNanos() - start) / 1e9).isBetween(0.8 * seconds, 1.3 * seconds);
    }

    /// The copy begins while the leader still counts on the lost voters. A page that began to wait for the rate
    /// then would wait to its end, which at this rate may take seconds. So the pages are held until those voters
    /// are missed.
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24})
    void aGroupThatHasNoMajorityWithoutTheCopyDoesNotWaitForTheRate(int seed) {
        cluster = new Cluster(seed, 1, withSlowCopies());
        fallBehind();
        double seconds =
                (double) cluster.truth(0).last() / HashingMachine.ENTRIES_PER_ROW * ROW_BYTES / BYTES_PER_SECOND;
        cluster.machine(2).crash();
        cluster.machine(3).crash();
        long start = cluster.world.nowNanos();
        cluster.pagesHeldUntilNanos = start + UNTIL_VOTERS_ARE_MISSED.toNanos();
        cluster.boot(4);
        cluster.await("the copy", Duration.ofMinutes(5), () -> cluster.count("catch_ups_by_copy") > 0);
        assertThat((cluster.world.nowNanos() - start) / 1e9).isLessThan(0.3 * seconds);
    }

    /// Many copies from one node make each page wait like this.
    @Test
    void aCopyIsNotBegunAgainWhileItsSenderHoldsAPageBack() {
        fallBehind();
        cluster.pageDelay = Duration.ofSeconds(45);
        cluster.boot(4);
        cluster.world.runFor(Duration.ofSeconds(40));
        cluster.pageDelay = Duration.ZERO;
        cluster.await("the copy", Duration.ofMinutes(5), () -> cluster.count("catch_ups_by_copy") > 0);
        assertThat(cluster.count("copies_abandoned")).isZero();
    }

    private void fallBehind() {
        cluster.bootAll().awaitConvergence();
        cluster.machine(4).crash();
        cluster.world.runFor(Duration.ofSeconds(60));
    }

    private static RaftSettings withSlowCopies() {
        RaftSettings tiny = RaftSettings.tiny();
        return new RaftSettings(
                tiny.heartbeat(),
                tiny.heapLogBytes(),
                tiny.heapLogEntries(),
                tiny.checkpointBytes(),
                tiny.keptLogBytes(),
                tiny.pinnedLogBytes(),
                BYTES_PER_SECOND,
                0);
    }
}
