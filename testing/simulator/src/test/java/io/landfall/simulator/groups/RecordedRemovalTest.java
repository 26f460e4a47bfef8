package io.landfall.simulator.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.RaftSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The directory retires a node once a group's leader no longer lists it, and the operator then deletes its data.
class RecordedRemovalTest {
    private static final Duration A_WHILE = Duration.ofSeconds(20);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void aNodeIsLetGoOnlyOnceMostDisksShowThatItsRemovalIsCommitted(int seed) {
        Cluster cluster = new Cluster(seed, 1, RaftSettings.defaults()).bootAll();
        cluster.await("the cluster has formed", A_WHILE, cluster::isSettled);
        cluster.awaitWrites(A_WHILE);
        cluster.loaded = false;
        cluster.replace(4, 5);
        cluster.boot(5);
        assertThat(cluster.world.runUntil(() -> cluster.count("membership_changes") == 3, A_WHILE))
                .as("set-up: the leader removes node 4")
                .isTrue();
        cluster.world.runFor(Duration.ofMillis(100));
        cluster.world.wires().isolate(0);
        cluster.machine(4).losePower();
        List.of(1, 2, 3, 5).forEach(node -> cluster.machine(node).losePower());
        cluster.world.runFor(Duration.ofSeconds(1));
        if (!cluster.status(0).getFirst().voters().contains(4)) {
            cluster.machine(4).wipeDisk();
        }

        cluster.machine(0).losePower();
        List.of(0, 1).forEach(node -> cluster.machine(node).wipeDisk());
        cluster.world.wires().heal();
        List.of(0, 1, 2, 3, 4, 5).forEach(cluster::boot);
        cluster.loaded = true;
        cluster.awaitConvergence();
    }
}
