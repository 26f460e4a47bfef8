package io.landfall.simulator.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.RaftSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A member that has left a group has deleted its copy. That is no lost disk, and must not stop a cold start.
class FormerMembersTest {
    private static final Duration A_WHILE = Duration.ofSeconds(20);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void aChangeThatWasNeverCommittedDoesNotAddToTwoBadDisks(int seed) {
        Cluster cluster = withAnAbandonedChangeOnNode0(seed);
        move(cluster, 4, 5);

        powerCut(cluster);
        List.of(1, 2).forEach(node -> cluster.machine(node).wipeDisk());
        bootAndConverge(cluster);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void aChangeThatWasNeverCommittedDoesNotStopAGroupWithNoBadDisk(int seed) {
        Cluster cluster = withAnAbandonedChangeOnNode0(seed);
        move(cluster, 4, 5);
        move(cluster, 3, 6);
        move(cluster, 2, 7);

        powerCut(cluster);
        bootAndConverge(cluster);
    }

    /// The busy leader is cut off, begins to move the group from node 4 to node 5, and crashes. The load then ends.
    private static Cluster withAnAbandonedChangeOnNode0(int seed) {
        Cluster cluster = new Cluster(seed, 1, RaftSettings.defaults());
        cluster.depth = 64;
        cluster.bootAll().await("the cluster has formed", A_WHILE, cluster::isSettled);
        cluster.awaitWrites(A_WHILE);
        cluster.world.wires().isolate(0);
        cluster.world.runFor(Duration.ofMillis(100));
        cluster.loaded = false;
        cluster.replace(4, 5);
        assertThat(cluster.world.runUntil(() -> cluster.count("membership_changes") == 1, Duration.ofSeconds(1)))
                .as("set-up: node 0 adds a learner")
                .isTrue();
        cluster.world.runFor(Duration.ofMillis(100));
        cluster.machine(0).crash();
        cluster.world.wires().heal();
        return cluster;
    }

    private static void move(Cluster cluster, int from, int to) {
        cluster.replace(from, to);
        cluster.boot(to);
        cluster.await(
                "set-up: the member has retired",
                A_WHILE,
                () -> cluster.status(from).isEmpty());
    }

    private static void powerCut(Cluster cluster) {
        IntStream.range(0, cluster.machineCount())
                .forEach(node -> cluster.machine(node).losePower());
    }

    private static void bootAndConverge(Cluster cluster) {
        IntStream.range(0, cluster.machineCount()).forEach(cluster::boot);
        cluster.loaded = true;
        cluster.awaitConvergence();
    }
}
