package io.landfall.simulator.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.RaftSettings;
import io.landfall.replication.net.Network.Channel;
import io.landfall.simulator.world.Wires;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Without faults the fast path carries all the traffic, and after a fault it takes over again. Neither shows in any
/// answer, so these tests count MicroRaft's messages.
class SteadyStateTest {
    private static final Duration A_WHILE = Duration.ofSeconds(5);

    /// Each node leads six groups, so that its batches have rows for several loops of a peer.
    private final Cluster cluster = new Cluster(1, 30, RaftSettings.defaults());

    @Test
    void steadyTrafficStaysOnTheFastPath() {
        start();
        assertThatMicroRaftIsSilent();
    }

    @Test
    void itAlsoDoesBetweenNodesWithDifferentNumbersOfLoops() {
        List<Integer> loops = List.of(1, 2, 3, 4, 2);
        Cluster.FOUNDERS.forEach(node -> cluster.machine(node).configure(loops.get(node), 1 << 20));
        start();
        assertThatMicroRaftIsSilent();
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 100, 200})
    void itAlsoDoesOverSlowLinks(int oneWayMillis) {
        start();
        for (int from : Cluster.FOUNDERS) {
            Cluster.FOUNDERS.forEach(to -> cluster.world.wires().delay(from, to, Duration.ofMillis(oneWayMillis)));
        }
        assertThatMicroRaftIsSilent();
    }

    @Test
    void lostBatchesAreRepairedAndTheFastPathTakesOverAgain() {
        start();
        cluster.world.wires().setWeather(new Wires.Weather(0.05, 0.05, 0.05, Duration.ofMillis(100)));
        cluster.world.runFor(A_WHILE);
        assertThat(cluster.count("streams_handed_back")).isPositive();
        assertThat(cluster.count("appends_handed_back")).isPositive();
        cluster.world.wires().setWeather(Wires.Weather.CALM);
        assertThatMicroRaftIsSilent();
        cluster.awaitConvergence();
    }

    /// A group has six voters in the middle of every move.
    @Test
    void theFastPathNeedsFourOfSixVoters() {
        Cluster moving = new Cluster(1, 0, RaftSettings.defaults()).bootAll();
        List<Integer> six = List.of(0, 1, 2, 3, 4, 5);
        moving.boot(5);
        var placement = moving.placement(six, 0);
        six.forEach(node -> moving.place(node, 0, placement));
        moving.world.runFor(A_WHILE.multipliedBy(2));
        assertThat(moving.status(0).getFirst().voters()).hasSize(6);
        assertThat(moving.status(0).getFirst().leader()).isZero();

        List.of(3, 4, 5).forEach(node -> moving.world.wires().cutBothWays(0, node));
        moving.world.runFor(Duration.ofMillis(100));
        long committed = moving.truth(0).last();
        moving.world.runFor(Duration.ofSeconds(1));
        assertThat(moving.truth(0).last()).isEqualTo(committed);
    }

    private void start() {
        cluster.depth = 16;
        cluster.evenlyBusy = true;
        cluster.bootAll().await("the cluster has formed", Duration.ofSeconds(60), cluster::isSettled);
    }

    private void assertThatMicroRaftIsSilent() {
        cluster.world.runFor(A_WHILE);
        long before = cluster.world.wires().sentOn(Channel.RAFT);
        long entries = cluster.truth(0).last();
        cluster.world.runFor(A_WHILE);
        assertThat(cluster.truth(0).last() - entries).isGreaterThan(50);
        assertThat(cluster.world.wires().sentOn(Channel.RAFT) - before).isZero();
    }
}
