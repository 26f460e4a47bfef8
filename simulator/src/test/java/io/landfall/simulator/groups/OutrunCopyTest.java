package io.landfall.simulator.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.replication.RaftSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/// Node 4 needs a copy of a busy group, and its sender may pin less log than is written during a copy at the set rate.
class OutrunCopyTest {
    private static final int BYTES_PER_SECOND = 100;
    private static final Duration A_WHILE = Duration.ofMinutes(3);

    private final Cluster cluster = new Cluster(1, 1, withSlowCopies());

    @Test
    void aCopyFinishesAlthoughTheLogWouldOutrunItsRate() {
        fallBehind();
        cluster.boot(4);

        awaitTheCopy();
        cluster.awaitConvergence();
    }

    /// Expected to fail: see "A copy can be outrun at full speed" among the README's known issues.
    @Test
    void aCopyFinishesAlthoughTheLogOutrunsItsSendersStore() {
        fallBehind();
        cluster.pageDelay = Duration.ofSeconds(10);
        cluster.boot(4);

        assertThatThrownBy(this::awaitTheCopy).hasMessageContaining("the copy has arrived");
        assertThat(cluster.count("copies_outrun")).isPositive();
    }

    private void awaitTheCopy() {
        cluster.await("the copy has arrived", A_WHILE, () -> cluster.count("catch_ups_by_copy") > 0);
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
                4 * tiny.keptLogBytes(),
                BYTES_PER_SECOND,
                0);
    }
}
