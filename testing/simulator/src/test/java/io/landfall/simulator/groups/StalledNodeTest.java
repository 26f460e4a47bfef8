package io.landfall.simulator.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.RaftSettings;
import io.landfall.storage.Store;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A node whose log or store hangs goes on answering, and must not stop a group that has three sound members.
class StalledNodeTest {
    private static final Duration A_WHILE = Duration.ofSeconds(10);
    private static final Duration A_MINUTE = Duration.ofMinutes(1);

    @Test
    void aNodeWhoseStoreTakesNoWritesGivesUpItsGroupsAndIsNotCountedUntilItRecovers() {
        Cluster cluster = settled(10, RaftSettings.defaults());
        cluster.machine(1).crash();
        cluster.stalledStores.add(storeOf(cluster, 0));

        cluster.await("others lead", A_WHILE, () -> cluster.all(2, member -> member.leader() > 1));
        cluster.awaitWrites(A_WHILE);
        assertThat(cluster.all(0, member -> member.silent().contains(0))).isTrue();

        cluster.stalledStores.clear();
        cluster.boot(1);
        cluster.awaitConvergence();
        assertThat(cluster.all(0, member -> member.silent().isEmpty())).isTrue();
    }

    /// It takes every entry, so to the other members it looks as fit as they are.
    @Test
    void aNodeWhoseReadsHangGivesUpItsGroupsAndIsNotOfferedThemAgain() {
        Cluster cluster = settled(10, RaftSettings.defaults());
        cluster.loaded = false;
        cluster.hangingReads.add(storeOf(cluster, 0));

        cluster.await("others lead", A_WHILE, () -> cluster.all(2, member -> member.leader() > 0));
        long handovers = cluster.count("handovers");
        cluster.world.runFor(A_MINUTE);

        assertThat(cluster.count("handovers")).isEqualTo(handovers);
        assertThat(cluster.all(2, member -> member.leader() > 0)).isTrue();
    }

    /// Nothing can commit until another leader has sent those copies, and a handover needs a commit.
    @Test
    void aLeaderThatCannotSendTheCopiesWhichItsMajorityNeedsStepsDown() {
        Cluster cluster = settled(1, RaftSettings.tiny());
        cluster.depth = 8;
        cluster.extraEntryBytes = 2000;
        List.of(3, 4).forEach(node -> cluster.machine(node).crash());
        cluster.world.runFor(Duration.ofSeconds(20));
        cluster.hangingReads.add(storeOf(cluster, 0));
        List.of(3, 4).forEach(cluster::boot);
        cluster.machine(2).crash();

        cluster.awaitWrites(Duration.ofSeconds(30));

        assertThat(cluster.count("catch_ups_by_copy")).isPositive();
    }

    @Test
    void aNodeWhoseLogHangsIsNotCounted() {
        Cluster cluster = settled(1, RaftSettings.defaults());
        cluster.machine(4).delayLog(Duration.ofDays(1));
        cluster.await(
                "it says so",
                A_WHILE,
                () -> cluster.all(4, member -> member.silent().contains(4)));
    }

    @Test
    void aStalledMemberIsStillElectedIfOnlyItsLogIsWhole() {
        Cluster cluster = settled(1, RaftSettings.defaults());
        cluster.hangingReads.add(storeOf(cluster, 2));
        cluster.world.runFor(A_WHILE);
        List.of(3, 4).forEach(node -> cluster.machine(node).crash());
        cluster.world.runFor(Duration.ofSeconds(1));
        List.of(0, 1).forEach(node -> cluster.machine(node).crash());
        List.of(3, 4).forEach(cluster::boot);

        cluster.awaitWrites(A_WHILE);
    }

    @Test
    void leadersStayIfEveryStoreHasStalled() {
        Cluster cluster = settled(10, RaftSettings.defaults());
        long elections = cluster.count("elections_won");
        Cluster.FOUNDERS.forEach(node -> cluster.hangingReads.add(storeOf(cluster, node)));

        cluster.world.runFor(A_MINUTE);

        assertThat(cluster.count("stalls")).isEqualTo(5);
        assertThat(cluster.count("elections_won") - elections)
                .as("one move at most, before the last node has noticed")
                .isLessThanOrEqualTo(cluster.groupCount);
        assertThat(cluster.count("handovers")).isLessThanOrEqualTo(cluster.groupCount);
        cluster.awaitWrites(A_WHILE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1500, 2000, 3200, 6000})
    void leadersStayAndCommitIfEveryLogIsSlow(int syncMillis) {
        Cluster cluster = settled(10, RaftSettings.defaults());
        long elections = cluster.count("elections_won");
        Cluster.FOUNDERS.forEach(node -> cluster.machine(node).delayLog(Duration.ofMillis(syncMillis)));

        cluster.world.runFor(A_MINUTE);

        assertThat(cluster.count("elections_won")).isEqualTo(elections);
        assertThat(cluster.count("quorums_lost") + cluster.count("disks_stalled"))
                .isZero();
        cluster.awaitWrites(A_MINUTE);
    }

    /// Nodes 2, 3 and 4 are sound and reach each other. Node 1 answers the leader, and takes nothing from it.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderWhoseMajorityNeedsAStalledNodeMakesWayForTheSoundOnes(boolean inItsStore) {
        Cluster cluster = settled(1, RaftSettings.defaults());
        if (inItsStore) {
            cluster.stalledStores.add(storeOf(cluster, 1));
        } else {
            cluster.machine(1).delayLog(Duration.ofDays(1));
        }
        List.of(3, 4).forEach(node -> cluster.world.wires().cutBothWays(0, node));
        cluster.world.runFor(Duration.ofSeconds(25));

        // The group's home is still node 0, which must not get it back.
        for (int second = 0; second < 60; second++) {
            cluster.awaitWrites(Duration.ofSeconds(3));
            cluster.world.runFor(Duration.ofSeconds(1));
        }
    }

    @Test
    void aGroupThatNeedsAStalledStoreGoesOnOnceThatRecovers() {
        Cluster cluster = settled(10, RaftSettings.defaults());
        List.of(3, 4).forEach(node -> cluster.machine(node).crash());
        cluster.stalledStores.add(storeOf(cluster, 1));
        cluster.world.runFor(A_MINUTE);

        cluster.stalledStores.clear();

        cluster.awaitWrites(A_WHILE);
    }

    @Test
    void leadersStayIfNoStoreTakesWrites() {
        Cluster cluster = settled(10, RaftSettings.defaults());
        Cluster.FOUNDERS.forEach(node -> cluster.stalledStores.add(storeOf(cluster, node)));
        cluster.world.runFor(A_MINUTE);

        assertThat(cluster.all(0, member -> member.leader() >= 0)).isTrue();
        assertThat(cluster.count("quorums_lost")).isZero();
    }

    @Test
    void anIdleNodeWhoseLogHangsIsNotCounted() {
        Cluster cluster = settled(1, RaftSettings.defaults());
        cluster.loaded = false;
        cluster.world.runFor(A_WHILE);
        cluster.machine(4).delayLog(Duration.ofDays(1));
        cluster.world.runFor(A_MINUTE);
        List<Integer> silent = cluster.status(4).getFirst().silent();

        assertThat(silent).contains(4);
    }

    @Test
    void aNodeWhoseStoreMovesButNeverKeepsUpGivesUpItsGroups() {
        Cluster cluster = settled(1, RaftSettings.defaults());
        cluster.slowStores.add(storeOf(cluster, 0));
        cluster.world.runFor(A_MINUTE);
        int leader = cluster.status(2).getFirst().leader();

        assertThat(leader).isPositive();
    }

    @Test
    void aFollowerThatStaysBackloggedIsNotCountedUntilItKeepsUp() {
        Cluster cluster = settled(1, RaftSettings.defaults());
        cluster.slowStores.add(storeOf(cluster, 4));
        cluster.await(
                "it says so",
                A_WHILE,
                () -> cluster.all(4, member -> member.silent().contains(4)));

        cluster.slowStores.clear();

        cluster.await(
                "it counts",
                A_WHILE,
                () -> cluster.all(4, member -> member.silent().isEmpty()));
    }

    @Test
    void leadersStayIfEveryStoreIsBacklogged() {
        Cluster cluster = settled(10, RaftSettings.defaults());
        long elections = cluster.count("elections_won");
        Cluster.FOUNDERS.forEach(node -> cluster.slowStores.add(storeOf(cluster, node)));

        cluster.world.runFor(A_MINUTE);

        assertThat(cluster.count("elections_won")).isEqualTo(elections);
    }

    /// With four votes of six needed, and two nodes dead, its vote would be one of them.
    @Test
    void aStalledNewcomerGetsNoVoteThatThreeSoundMembersWouldHaveToWaitFor() {
        Cluster cluster = settled(1, RaftSettings.defaults());
        cluster.loaded = false;
        cluster.boot(5);
        cluster.hangingReads.add(storeOf(cluster, 5));
        List.of(3, 4).forEach(node -> cluster.machine(node).crash());
        cluster.world.runFor(A_WHILE);
        cluster.replace(2, 5);
        cluster.world.runFor(A_WHILE);

        cluster.stalledStores.add(storeOf(cluster, 5));
        cluster.loaded = true;
        cluster.world.runFor(A_WHILE);

        cluster.awaitWrites(A_WHILE);
    }

    private static Store storeOf(Cluster cluster, int node) {
        return cluster.machine(node).process().store();
    }

    private static Cluster settled(int groups, RaftSettings settings) {
        Cluster cluster = new Cluster(1, groups, settings).bootAll();
        cluster.await("the cluster has formed", A_WHILE, cluster::isSettled);
        cluster.awaitWrites(A_WHILE);
        return cluster;
    }
}
