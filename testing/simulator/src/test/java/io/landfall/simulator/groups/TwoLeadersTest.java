package io.landfall.simulator.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.Groups;
import io.landfall.replication.RaftSettings;
import io.landfall.simulator.world.Wires;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class TwoLeadersTest {
    /// One disk is wiped during a move. Node 5's promotion is known only to the leader, 0, and to 5. Node 0 votes
    /// for 5 and is wiped. If it then waited only for the voters that the others name, it would never learn of
    /// that term.
    @Test
    void aTermHasOneLeaderWhenADiskIsWipedDuringAPromotion() {
        Cluster rehearsal = moving();
        rehearsal.world.runUntil(() -> rehearsal.count("membership_changes") == 2, Duration.ofSeconds(10));
        long promotedAt = rehearsal.world.nowNanos();

        Cluster cluster = moving();
        Wires wires = cluster.world.wires();
        cluster.world.runFor(Duration.ofNanos(promotedAt - 1 - cluster.world.nowNanos()));
        List<Integer> old = List.of(0, 1, 2, 3, 4);
        old.forEach(a -> old.forEach(b -> wires.cut(a, b)));
        cluster.world.runFor(Duration.ofMillis(100));
        int term = of(cluster, 0).term();
        assertThat(of(cluster, 5).voters()).as("set-up: 5 holds its promotion").contains(5);

        // 5's messages take 10 s to reach 1 and 2, and never reach 3 and 4.
        List.of(1, 2).forEach(node -> wires.delay(5, node, Duration.ofSeconds(10)));
        List.of(3, 4).forEach(node -> wires.cutBothWays(5, node));
        cluster.await(
                "set-up: 0 votes for 5",
                Duration.ofSeconds(30),
                () -> of(cluster, 0).term() == term + 1);
        cluster.world.runFor(Duration.ofMillis(100));
        cluster.machine(5).process().pause();

        cluster.machine(0).crash();
        cluster.machine(0).wipeDisk();
        wires.heal();
        // 1, 2, 3 and 4 still cannot hear each other, and nothing new leaves 5.
        List.of(1, 2, 3, 4).forEach(a -> List.of(1, 2, 3, 4).forEach(b -> wires.cut(a, b)));
        List.of(0, 3, 4).forEach(node -> wires.cutBothWays(5, node));
        long coldStarts = cluster.count("cold_starts");
        cluster.boot(0);
        cluster.world.runUntil(() -> cluster.count("cold_starts") > coldStarts, Duration.ofSeconds(3));
        wires.heal();
        List.of(0, 3, 4).forEach(a -> List.of(1, 2, 5).forEach(b -> wires.cutBothWays(a, b)));
        wires.cutBothWays(1, 2);
        cluster.loaded = true;
        // 0, 3 and 4 would elect a leader now, if 0 had been confirmed without hearing from 5.
        cluster.world.runFor(Duration.ofSeconds(6));
        int first = of(cluster, 3).leader();
        int firstTerm = of(cluster, 3).term();

        cluster.await(
                "set-up: 1 and 2 vote",
                Duration.ofSeconds(15),
                () -> of(cluster, 1).term() > term && of(cluster, 2).term() > term);
        cluster.world.runFor(Duration.ofMillis(100));
        cluster.machine(5).process().resume();
        cluster.world.runFor(Duration.ofMillis(200));
        Groups.Status second = of(cluster, 5);

        wires.heal();
        cluster.world.runFor(Duration.ofSeconds(5));
        assertThat(second.leader() == 5 && second.term() == firstTerm)
                .as("nodes %d and 5 both lead term %d", first, firstTerm)
                .isFalse();
        cluster.awaitConvergence();
    }

    private static Cluster moving() {
        Cluster cluster = new Cluster(1, 1, RaftSettings.defaults()).bootAll();
        cluster.await("formed", Duration.ofSeconds(10), cluster::isSettled);
        cluster.awaitWrites(Duration.ofSeconds(10));
        cluster.loaded = false;
        cluster.world.runFor(Duration.ofSeconds(1));
        cluster.replace(4, 5);
        cluster.boot(5);
        return cluster;
    }

    private static Groups.Status of(Cluster cluster, int node) {
        return cluster.status(node).getFirst();
    }
}
