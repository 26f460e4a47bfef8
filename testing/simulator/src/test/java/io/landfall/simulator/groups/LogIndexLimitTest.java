package io.landfall.simulator.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.RaftSettings;
import io.landfall.replication.log.SharedLog;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/// Each entry that the log keeps takes heap, so their number is limited, whatever the options allow in bytes.
class LogIndexLimitTest {
    private static final int INDEXED_ENTRIES = 2000;

    /// An entry of these groups takes about 200 bytes.
    private static final long MOST_LOG_BYTES = 400L * INDEXED_ENTRIES;

    @Test
    void theKeptLogHoldsNoMoreEntriesThanTheHeapCanIndex() {
        Cluster cluster = busy(1L << 40);
        SharedLog log = cluster.machine(0).process().log();

        cluster.await("much is written", Duration.ofMinutes(5), () -> log.end() > 3 * MOST_LOG_BYTES);

        assertThat(log.end() - log.start()).isBetween(MOST_LOG_BYTES / 4, MOST_LOG_BYTES);
    }

    @Test
    void aSlowCopyPinsNoMoreThanThatAndStillFinishes() {
        Cluster cluster = busy(RaftSettings.tiny().keptLogBytes());
        SharedLog log = cluster.machine(0).process().log();
        cluster.machine(4).crash();
        cluster.await("much is written", Duration.ofMinutes(5), () -> log.end() > MOST_LOG_BYTES);
        cluster.boot(4);

        cluster.await("the copy has arrived", Duration.ofMinutes(5), () -> {
            assertThat(log.end() - log.start()).isLessThan(MOST_LOG_BYTES);
            return cluster.count("catch_ups_by_copy") > 0;
        });
        cluster.awaitConvergence();
    }

    private static Cluster busy(long keptLogBytes) {
        RaftSettings tiny = RaftSettings.tiny();
        Cluster cluster = new Cluster(
                1,
                1,
                new RaftSettings(
                        tiny.heartbeat(),
                        tiny.heapLogBytes(),
                        tiny.heapLogEntries(),
                        tiny.checkpointBytes(),
                        keptLogBytes,
                        1L << 40,
                        100,
                        0,
                        INDEXED_ENTRIES,
                        false));
        cluster.bootAll().awaitConvergence();
        return cluster;
    }
}
