package io.landfall.simulator.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.RaftSettings;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// What the scripted scenes on real processes count on. [ShunningTest] has the usual settings.
class SteadyLeadersTest {
    private static final RaftSettings USUAL = RaftSettings.defaults();

    private final Cluster cluster = new Cluster(
            1,
            20,
            new RaftSettings(
                    USUAL.heartbeat(),
                    USUAL.heapLogBytes(),
                    USUAL.heapLogEntries(),
                    USUAL.checkpointBytes(),
                    USUAL.keptLogBytes(),
                    USUAL.pinnedLogBytes(),
                    USUAL.copyBytesPerSecond(),
                    USUAL.handBackShare(),
                    USUAL.indexedEntries(),
                    true));

    @BeforeEach
    void start() {
        cluster.evenlyBusy = true;
        cluster.bootAll().await("formed", Duration.ofSeconds(20), cluster::isSettled);
        cluster.world.runFor(Duration.ofSeconds(15));
    }

    @Test
    void pausesOfTwoSecondsMoveNoLeader() {
        long elections = cluster.count("elections_won");
        for (int pause = 0; pause < 5; pause++) {
            cluster.machine(0).process().pause();
            cluster.world.runFor(Duration.ofSeconds(2));
            cluster.machine(0).process().resume();
            cluster.world.runFor(Duration.ofSeconds(1));
        }

        assertThat(cluster.count("elections_won")).isEqualTo(elections);
        assertThat(cluster.count("shunnings")).isZero();
    }

    @Test
    void aFrozenLeaderIsStillReplacedWithinTheDefaultTimeout() {
        cluster.machine(0).process().pause();

        cluster.await("new leaders", Duration.ofSeconds(4), () -> cluster.all(1, member -> member.leader() > 0));
    }

    @Test
    void aDeadOneIsReplacedAsSoonAsEver() {
        cluster.machine(0).crash();

        cluster.await("new leaders", Duration.ofMillis(500), () -> cluster.all(1, member -> member.leader() > 0));
    }
}
