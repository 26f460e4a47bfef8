package io.landfall.simulator.groups;

import io.landfall.replication.RaftSettings;
import io.landfall.simulator.world.Machine;
import io.landfall.simulator.world.Wires;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A member that left a group, and is placed there again, still knows that the group has changed its members. Only one
/// disk is ever bad here, and no node is retired. [Truth] fails the run if the founders form the group again.
class ReturningMembersTest {
    private static final Duration A_WHILE = Duration.ofSeconds(20);
    private static final List<Integer> NEWER = List.of(5, 6, 7, 8);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void twoMembersThatAreCutOffOnTheirWayBackDoNotLetAnOldDiskFoundTheGroupAgain(int seed) {
        Cluster cluster = formed(seed);
        Wires wires = cluster.world.wires();
        Machine.Image backup = cluster.machine(2).copyDisk();
        moveOffAllFoundersBut2(cluster);

        Cluster.FOUNDERS.forEach(founder -> NEWER.forEach(newer -> wires.cutBothWays(founder, newer)));
        moveBack(cluster);
        cluster.machine(2).losePower();
        cluster.machine(2).restoreDisk(backup);
        List.of(2, 3, 4).forEach(cluster::boot);
        cluster.world.runFor(A_WHILE);

        wires.heal();
        cluster.awaitConvergence();
    }

    /// No link is cut. The power fails while the two are copying, and the founders' machines are the first to start.
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void norDoTwoThatAreStillCopyingWhenThePowerFails(int seed) {
        Cluster cluster = formed(seed);
        Machine.Image backup = cluster.machine(2).copyDisk();
        moveOffAllFoundersBut2(cluster);

        cluster.pageDelay = A_WHILE;
        moveBack(cluster);
        IntStream.range(0, cluster.machineCount())
                .forEach(node -> cluster.machine(node).losePower());
        cluster.pageDelay = Duration.ZERO;
        cluster.machine(2).restoreDisk(backup);
        Cluster.FOUNDERS.forEach(cluster::boot);
        cluster.world.runFor(A_WHILE);

        NEWER.forEach(cluster::boot);
        cluster.awaitConvergence();
    }

    private static Cluster formed(int seed) {
        Cluster cluster = new Cluster(seed, 1, RaftSettings.tiny()).bootAll();
        cluster.extraEntryBytes = 500;
        cluster.await("the cluster has formed", A_WHILE, cluster::isSettled);
        cluster.awaitWrites(A_WHILE);
        return cluster;
    }

    /// Nodes 3 and 4 are absent, and others take their places. Later the group moves off nodes 0 and 1 too.
    private static void moveOffAllFoundersBut2(Cluster cluster) {
        List.of(3, 4).forEach(node -> cluster.machine(node).crash());
        cluster.replace(3, 5);
        cluster.replace(4, 6);
        List.of(5, 6).forEach(cluster::boot);
        cluster.awaitConvergence();
        cluster.replace(0, 7);
        cluster.replace(1, 8);
        List.of(7, 8).forEach(cluster::boot);
        cluster.awaitConvergence();
        cluster.await(
                "nodes 0 and 1 have left",
                A_WHILE,
                () -> cluster.status(0).isEmpty() && cluster.status(1).isEmpty());
    }

    private static void moveBack(Cluster cluster) {
        cluster.replace(7, 0);
        cluster.replace(8, 1);
        cluster.world.runFor(Duration.ofSeconds(3));
    }
}
