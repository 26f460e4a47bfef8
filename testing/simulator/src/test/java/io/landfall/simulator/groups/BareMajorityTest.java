package io.landfall.simulator.groups;

import io.landfall.replication.RaftSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// With three members left, every commit needs the leader's own log.
class BareMajorityTest {
    /// Checkpoints follow each other so closely here that one can write a new leader's entries again before the first
    /// write of them is durable.
    @ParameterizedTest
    @MethodSource("seeds")
    void aNewLeaderCommitsItsFirstEntryAlsoIfACheckpointMovesIt(long seed) {
        Cluster cluster = new Cluster(seed, 20, RaftSettings.tiny());
        cluster.evenlyBusy = true;
        cluster.depth = 2;
        cluster.extraEntryBytes = 4000;
        cluster.bootAll().await("every group is settled", Duration.ofSeconds(30), cluster::isSettled);
        List.of(1, 2, 3).forEach(node -> cluster.machine(node).slowDisk(20));
        cluster.awaitWrites(Duration.ofSeconds(10));

        List.of(0, 4).forEach(node -> cluster.machine(node).crash());

        cluster.awaitWrites(Duration.ofSeconds(10));
    }

    static LongStream seeds() {
        return LongStream.range(0, 50);
    }
}
