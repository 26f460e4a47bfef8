package io.landfall.simulator.groups;

import static io.landfall.replication.Groups.Blockage.Cause.ALL_LOST;
import static io.landfall.replication.Groups.Blockage.Cause.MOST_LOST;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.Groups;
import io.landfall.replication.LossWarning;
import io.landfall.replication.RaftSettings;
import io.landfall.simulator.world.Machine;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// More disks go bad than a group can survive. It then refuses work, says why, and destroys nothing.
class LostDisksTest {
    private static final Duration A_WHILE = Duration.ofSeconds(10);
    private static final List<Integer> ALL = Cluster.FOUNDERS;

    private Cluster cluster = new Cluster(1, 1, RaftSettings.defaults());

    @Test
    void aGroupThatHasLostEveryDiskIsNotBornAgainEvenOnTheOperatorsWord() {
        settle();
        ALL.forEach(this::wipe);
        cluster.bootAll().world.runFor(A_WHILE);
        assertRefusesBecause(ALL_LOST);

        ALL.forEach(node -> cluster.node(node).proceedWithout(Set.copyOf(ALL)));
        cluster.world.runFor(A_WHILE);
        ALL.forEach(node -> cluster.machine(node).crash());
        cluster.bootAll().world.runFor(A_WHILE);
        assertRefusesBecause(ALL_LOST);
    }

    @Test
    void aGroupThatHasLostEveryDiskGoesOnWhenThreeComeBack() {
        settle();
        ALL.forEach(node -> cluster.machine(node).losePower());
        List<Machine.Image> disks =
                ALL.stream().map(node -> cluster.machine(node).copyDisk()).toList();
        ALL.forEach(this::wipe);
        cluster.bootAll().world.runFor(A_WHILE);
        for (int node : List.of(0, 1, 2)) {
            cluster.machine(node).losePower();
            cluster.machine(node).restoreDisk(disks.get(node));
            cluster.boot(node);
        }
        cluster.awaitConvergence();
    }

    @Test
    void disksFromBeforeItsBirthDoNotFoundAGroupAgain() {
        Cluster empty = new Cluster(1, 0, RaftSettings.defaults()).bootAll();
        empty.world.runFor(A_WHILE);
        List<Machine.Image> before =
                ALL.stream().map(node -> empty.machine(node).copyDisk()).toList();
        Groups.Placement placement = empty.placement(ALL, 0);
        ALL.forEach(node -> empty.place(node, 0, placement));
        empty.await("a write", A_WHILE, () -> empty.truth(0).acknowledged() > 0);

        for (int node : ALL) {
            empty.machine(node).losePower();
            empty.machine(node).restoreDisk(before.get(node));
        }
        empty.bootAll();
        ALL.forEach(node -> empty.place(node, 0, placement));
        empty.world.runFor(A_WHILE);
        assertThat(empty.status(0).getFirst().blockage().cause()).isEqualTo(ALL_LOST);
    }

    @Test
    void aGroupWhoseBirthWasNeverRecordedIsBornOnceAllItsFoundersAnswer() {
        Cluster empty = new Cluster(1, 0, RaftSettings.defaults()).bootAll();
        var unborn = new Groups.Birth(ALL, Collections.nCopies(5, 0L), false);
        ALL.forEach(node -> empty.place(node, 0, new Groups.Placement(1, unborn, ALL, 0)));
        empty.await("a write", A_WHILE, () -> empty.truth(0).acknowledged() > 0);
    }

    @Test
    void aRestartDoesNotMakeThreeEmptyDisksLookSound() {
        settle();
        List.of(3, 4).forEach(node -> cluster.machine(node).crash());
        cluster.awaitWrites(A_WHILE);
        List.of(0, 1, 2).forEach(this::wipe);
        cluster.bootAll().world.runFor(A_WHILE);
        for (int node : List.of(0, 1, 2)) {
            cluster.machine(node).crash();
            cluster.boot(node);
        }
        cluster.world.runFor(A_WHILE);
        assertRefusesBecause(MOST_LOST);
    }

    /// The machines keep their memory, so each can tell that its disk has gone back.
    @Test
    void threeDisksThatAreOlderThanTheirNotesWaitForTheOperator() {
        settle();
        List.of(3, 4).forEach(node -> cluster.machine(node).crash());
        List<Machine.Image> old =
                ALL.stream().map(node -> cluster.machine(node).copyDisk()).toList();
        cluster.awaitWrites(A_WHILE);
        for (int node : List.of(0, 1, 2)) {
            cluster.machine(node).crash();
            cluster.machine(node).restoreDisk(old.get(node));
        }
        cluster.bootAll().world.runFor(A_WHILE);
        assertRefusesBecause(MOST_LOST);
    }

    /// 2, 3 and 4 hold the latest writes. An order that names all three is void, and stays so when 2 returns
    /// empty.
    @Test
    void anOrderThatLeftNoMajorityDoesNotTakeEffectLater() {
        settle();
        List.of(0, 1).forEach(node -> cluster.machine(node).losePower());
        cluster.awaitWrites(A_WHILE);
        List.of(2, 3, 4).forEach(node -> cluster.machine(node).losePower());
        List.of(0, 1).forEach(cluster::boot);
        List.of(0, 1).forEach(node -> cluster.node(node).proceedWithout(Set.of(2, 3, 4)));
        cluster.world.runFor(A_WHILE);
        wipe(2);
        cluster.boot(2);
        cluster.world.runFor(A_WHILE);
        assertThat(cluster.status(0).getFirst().waitingFor()).containsExactly(3, 4);

        List.of(3, 4).forEach(cluster::boot);
        cluster.awaitConvergence();
        assertThat(cluster.setAside).isEmpty();
    }

    /// No disk is bad. Node 0 is being replaced by 5, and one of the nodes that return first holds the promotion
    /// without knowing that it is committed. The three that finished the move are late, and the operator names
    /// them.
    @Test
    void anOrderThatLeavesNoMajorityOfTheLatestVotersDoesNothing() {
        cluster.bootAll();
        cluster.await("formed", A_WHILE, cluster::isSettled);
        cluster.awaitWrites(A_WHILE);
        cluster.loaded = false;
        cluster.world.runFor(Duration.ofSeconds(1));
        cluster.machine(0).losePower();
        cluster.replace(0, 5);
        cluster.boot(5);
        cluster.world.runUntil(() -> cluster.count("membership_changes") == 1, A_WHILE);
        cluster.world.runFor(Duration.ofMillis(100));
        int leader = cluster.status(3).getFirst().leader();
        List<Integer> behind = List.of(1, 2, 3, 4).stream()
                .filter(node -> node != leader)
                .toList()
                .subList(0, 2);
        int a = behind.get(0);
        int b = behind.get(1);
        cluster.machine(a).losePower();
        cluster.world.runUntil(() -> cluster.count("membership_changes") == 2, A_WHILE);
        cluster.world.runFor(Duration.ofMillis(40));
        cluster.machine(b).losePower();
        cluster.world.runFor(Duration.ofSeconds(2));
        cluster.loaded = true;
        List<Integer> late = List.of(1, 2, 3, 4, 5).stream()
                .filter(node -> node != a && node != b)
                .toList();
        cluster.awaitWrites(A_WHILE);
        late.forEach(node -> cluster.machine(node).losePower());

        List<Integer> early = List.of(0, a, b);
        early.forEach(cluster::boot);
        cluster.world.runFor(A_WHILE);
        assertThat(cluster.status(b).getFirst().waitingFor()).as("set-up").isEqualTo(late);
        early.forEach(node -> cluster.node(node).proceedWithout(Set.copyOf(late)));
        cluster.world.runFor(A_WHILE);
        late.forEach(cluster::boot);
        cluster.world.runFor(A_WHILE);
        assertThat(cluster.setAside).isEmpty();
        cluster.awaitConvergence();
    }

    @Test
    void twoNamedNodesAndAnEmptyDiskAreOneTooMany() {
        settle();
        ALL.forEach(node -> cluster.machine(node).losePower());
        wipe(2);
        List.of(0, 1, 2).forEach(cluster::boot);
        List.of(0, 1, 2).forEach(node -> cluster.node(node).proceedWithout(Set.of(3, 4)));
        cluster.world.runFor(A_WHILE);
        assertThat(cluster.status(0).getFirst().blockage()).isEqualTo(new Groups.Blockage(MOST_LOST, List.of(2, 3, 4)));
        cluster.boot(3);
        cluster.awaitWrites(A_WHILE);
    }

    @Test
    void threeMembersNeedNoSecondOrderAfterAnotherPowerCut() {
        settle();
        ALL.forEach(node -> cluster.machine(node).losePower());
        List.of(0, 1, 2).forEach(cluster::boot);
        cluster.node(0).proceedWithout(Set.of(3, 4));
        cluster.awaitWrites(A_WHILE);
        List.of(0, 1, 2).forEach(node -> cluster.machine(node).losePower());
        List.of(0, 1, 2).forEach(cluster::boot);
        cluster.awaitWrites(A_WHILE);
        cluster.replace(3, 5);
        List.of(4, 5).forEach(cluster::boot);
        cluster.awaitConvergence();
        assertThat(cluster.setAside).isEmpty();
    }

    /// If the order was wrong, that copy is the last one of the writes that it lost.
    @Test
    void aNamedNodeKeepsItsCopyBeforeASnapshotReplacesIt() {
        cluster = new Cluster(1, 1, RaftSettings.tiny());
        settle();
        ALL.forEach(node -> cluster.machine(node).losePower());
        List.of(0, 1, 2, 3).forEach(cluster::boot);
        cluster.node(0).proceedWithout(Set.of(4));
        cluster.world.runFor(Duration.ofSeconds(90));
        cluster.boot(4);
        cluster.awaitConvergence();
        assertThat(cluster.setAside).containsExactly(new Cluster.SetAside(4, 0));
    }

    @Test
    void itDoesSoAlsoBeforeItRetiresAndWarnsOfNothingIfTheOthersHadItsEntries() {
        settle();
        ALL.forEach(node -> cluster.machine(node).losePower());
        List.of(0, 1, 2, 3).forEach(cluster::boot);
        cluster.node(0).proceedWithout(Set.of(4));
        replaceTheNamedNodeAndStartIt();
        assertThat(cluster.setAside).containsExactly(new Cluster.SetAside(4, 0));
        assertThat(cluster.count("copies_unmatched")).isZero();
    }

    @Test
    void norDoesItWarnIfThoseThatHadItsEntriesNeverRebooted() {
        settle();
        List.of(2, 3).forEach(node -> cluster.machine(node).losePower());
        IntStream.range(0, 30).forEach(_ -> cluster.awaitWrites(A_WHILE));
        cluster.machine(4).losePower();
        List.of(2, 3).forEach(cluster::boot);
        cluster.world.runFor(A_WHILE);
        cluster.node(2).proceedWithout(Set.of(4));
        cluster.awaitWrites(A_WHILE);
        replaceTheNamedNodeAndStartIt();

        assertThat(cluster.count("copies_unmatched")).isZero();
    }

    @Test
    void norIfTheyHaveAllRebootedSince() {
        settle();
        ALL.forEach(node -> cluster.machine(node).losePower());
        List<Integer> others = List.of(0, 1, 2, 3);
        others.forEach(cluster::boot);
        cluster.node(0).proceedWithout(Set.of(4));
        IntStream.range(0, 30).forEach(_ -> cluster.awaitWrites(A_WHILE));
        others.forEach(node -> cluster.machine(node).losePower());
        others.forEach(cluster::boot);
        cluster.awaitWrites(A_WHILE);
        replaceTheNamedNodeAndStartIt();

        assertThat(cluster.count("copies_unmatched")).isZero();
    }

    @Test
    void aNamedNodeThatWasReplacedKeepsTheLastCopyOfAWriteAndWarnsOfIt() {
        loseWritesByAnOrder(() -> IntStream.range(0, 30).forEach(_ -> cluster.awaitWrites(A_WHILE)));
        replaceTheNamedNodeAndStartIt();
        assertThat(cluster.setAside).containsExactly(new Cluster.SetAside(4, 0));
        assertThat(cluster.count("copies_unmatched")).isOne();
        assertThat(cluster.warnings).containsExactly(LossWarning.COMMITTED_ENTRIES);
    }

    /// No later entry has told its disk that the write is committed, so the leader's entries show no fork.
    @Test
    void aNamedNodeKeepsItsCopyBeforeALeaderReplacesItsLastEntry() {
        loseWritesByAnOrder(this::awaitOneWrite);
        cluster.boot(4);
        cluster.awaitConvergence();
        assertThat(cluster.count("forks_found")).as("the scene").isZero();
        assertThat(cluster.setAside).containsExactly(new Cluster.SetAside(4, 0));
        assertThat(cluster.warnings).containsExactly(LossWarning.LAST_ENTRIES);
    }

    @Test
    void aNamedNodeThatWasReplacedWarnsOfItsLastEntry() {
        loseWritesByAnOrder(this::awaitOneWrite);
        replaceTheNamedNodeAndStartIt();
        assertThat(cluster.warnings).containsExactly(LossWarning.LAST_ENTRIES);
    }

    /// Both orders leap from the same entry, and the seed decides which to the higher term.
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aSecondOrderOnDisksFromBeforeTheFirstDoesNotHideItsLoss(int seed) {
        cluster = new Cluster(seed, 1, RaftSettings.tiny());
        settle();
        ALL.forEach(node -> cluster.machine(node).losePower());
        long kept = cluster.truth(0).last();
        List<Machine.Image> old =
                ALL.stream().map(node -> cluster.machine(node).copyDisk()).toList();
        goOnWithout(3);
        IntStream.range(0, 30).forEach(_ -> cluster.awaitWrites(A_WHILE));
        // The judge can excuse only entries that it has seen applied.
        cluster.loaded = false;
        cluster.world.runFor(Duration.ofSeconds(1));
        cluster.loaded = true;

        ALL.forEach(node -> cluster.machine(node).losePower());
        List.of(0, 1, 2).forEach(node -> cluster.machine(node).restoreDisk(old.get(node)));
        List<Long> lost = cluster.truth(0).forgetAfter(kept);
        goOnWithout(4);
        IntStream.range(0, 60).forEach(_ -> cluster.awaitWrites(A_WHILE));
        // Only now, since both histories begin with the same empty entries.
        cluster.truth(0).allowAgain(lost);
        replaceTheNamedNodeAndStartIt();

        assertThat(cluster.setAside).containsExactly(new Cluster.SetAside(4, 0));
        assertThat(cluster.warnings).containsExactly(LossWarning.COMMITTED_ENTRIES);
    }

    private void goOnWithout(int named) {
        List<Integer> others = ALL.stream().filter(node -> node != named).toList();
        others.forEach(cluster::boot);
        others.forEach(node -> cluster.node(node).proceedWithout(Set.of(named)));
        cluster.awaitWrites(A_WHILE);
    }

    private void awaitOneWrite() {
        long before = cluster.truth(0).acknowledged();
        cluster.writesOnce = true;
        cluster.world.runUntil(() -> cluster.truth(0).acknowledged() > before, A_WHILE);
        assertThat(cluster.truth(0).last()).as("the scene").isEqualTo(before + 1);
        cluster.loaded = true;
    }

    /// Nodes 0, 1 and 4 take the writes. The first two come back with older disks, and the order names the third.
    private void loseWritesByAnOrder(Runnable writes) {
        settle();
        cluster.loaded = false;
        cluster.world.runFor(Duration.ofSeconds(1));
        long kept = cluster.truth(0).last();
        List<Machine.Image> old =
                Stream.of(0, 1).map(node -> cluster.machine(node).copyDisk()).toList();
        List.of(2, 3).forEach(node -> cluster.machine(node).losePower());
        cluster.loaded = true;
        writes.run();
        assertThat(cluster.truth(0).acknowledged()).as("the scene").isGreaterThan(kept);
        ALL.forEach(node -> cluster.machine(node).losePower());
        List.of(0, 1).forEach(node -> cluster.machine(node).restoreDisk(old.get(node)));
        cluster.truth(0).allowLossAfter(kept);
        List.of(0, 1, 2, 3).forEach(cluster::boot);
        cluster.node(0).proceedWithout(Set.of(4));
        cluster.awaitWrites(A_WHILE);
    }

    private void replaceTheNamedNodeAndStartIt() {
        cluster.replace(4, 5);
        cluster.boot(5);
        cluster.awaitConvergence();
        cluster.boot(4);
        cluster.await("node 4 retires", A_WHILE, () -> cluster.count("members_retired") == 1);
    }

    /// Each node has been rebooted since its copy was taken, and its peers remember that later run.
    @Test
    void threeDisksFromBeforeARunThatPeersKnowWaitForTheOperator() {
        settle();
        List<Machine.Image> old =
                ALL.stream().map(node -> cluster.machine(node).copyDisk()).toList();
        ALL.forEach(node -> cluster.machine(node).losePower());
        cluster.bootAll().awaitConvergence();
        List.of(3, 4).forEach(node -> cluster.machine(node).crash());
        cluster.awaitWrites(A_WHILE);
        for (int node : List.of(0, 1, 2)) {
            cluster.machine(node).losePower();
            cluster.machine(node).restoreDisk(old.get(node));
        }
        cluster.bootAll().world.runFor(A_WHILE);
        assertRefusesBecause(MOST_LOST);
    }

    /// The group is waiting for node 4 when the copies are restored, so the later runs have never taken part.
    @Test
    void threeDisksWithWorseLogsThanTheirNodesHaveReportedAreRefused() {
        settle();
        List<Machine.Image> old =
                ALL.stream().map(node -> cluster.machine(node).copyDisk()).toList();
        List.of(3, 4).forEach(node -> cluster.machine(node).crash());
        cluster.awaitWrites(A_WHILE);
        List.of(0, 1, 2).forEach(node -> cluster.machine(node).losePower());
        List.of(0, 1, 2, 3).forEach(cluster::boot);
        cluster.world.runFor(A_WHILE);
        for (int node : List.of(0, 1, 2)) {
            cluster.machine(node).losePower();
            cluster.machine(node).restoreDisk(old.get(node));
        }
        List.of(0, 1, 2, 4).forEach(cluster::boot);
        cluster.world.runFor(A_WHILE);
        assertRefusesBecause(MOST_LOST);
    }

    /// Each node has had its disk replaced since its copy was taken, and has caught up on the new one. Node 3 or 4
    /// is down each time, and hears of it only afterwards.
    @Test
    void threeDisksFromBeforeTheirNodesCaughtUpOnOthersAreRefusedUntilTheOthersReturn() {
        settle();
        List<Integer> restored = List.of(0, 1, 2);
        List<Machine.Image> old =
                restored.stream().map(node -> cluster.machine(node).copyDisk()).toList();
        for (int node : restored) {
            int absent = 3 + node % 2;
            cluster.machine(absent).crash();
            wipe(node);
            cluster.boot(node);
            cluster.await("it has caught up", A_WHILE, () -> cluster.all(node, member -> !member.catchingUp()));
            cluster.boot(absent);
            cluster.awaitConvergence();
        }
        List.of(3, 4).forEach(node -> cluster.machine(node).crash());
        cluster.awaitWrites(A_WHILE);
        restored.forEach(node -> cluster.machine(node).losePower());
        List<Machine.Image> right =
                restored.stream().map(node -> cluster.machine(node).copyDisk()).toList();
        restored.forEach(node -> cluster.machine(node).restoreDisk(old.get(node)));
        cluster.bootAll().world.runFor(A_WHILE);
        assertRefusesBecause(MOST_LOST);

        for (int node : restored) {
            cluster.machine(node).losePower();
            cluster.machine(node).restoreDisk(right.get(node));
            cluster.boot(node);
        }
        cluster.awaitConvergence();
    }

    /// Node 0 loses power at every stage of its confirmation, and never loses a byte. If its peers took it for
    /// confirmed before its disk did, it would count as a third bad disk.
    @Test
    void aConfirmationThatAPowerCutUndidIsNoEvidenceOfLoss() {
        settle();
        for (int micros = 0; micros < 4000; micros += 200) {
            long rejoins = cluster.count("rejoins");
            cluster.machine(0).losePower();
            cluster.boot(0);
            cluster.world.runUntil(() -> cluster.count("rejoins") > rejoins, A_WHILE);
            cluster.world.runFor(Duration.ofNanos(1000L * micros));
            cluster.machine(0).losePower();
            cluster.world.runFor(Duration.ofSeconds(1));
            List.of(3, 4).forEach(this::wipe);
            List.of(0, 3, 4).forEach(cluster::boot);
            cluster.awaitConvergence();
        }
    }

    @Test
    void membersThatWereLeftBehindDoNotAddToOneEmptyDisk() {
        settle();
        ALL.forEach(node -> cluster.machine(node).losePower());
        List.of(0, 1, 2).forEach(cluster::boot);
        List.of(0, 1, 2).forEach(node -> cluster.node(node).proceedWithout(Set.of(3, 4)));
        cluster.awaitWrites(A_WHILE);
        wipe(0);
        List.of(0, 3, 4).forEach(cluster::boot);
        cluster.awaitConvergence();
    }

    @Test
    void disksThatWereOnlyNotMountedForOneStartLoseNothing() {
        settle();
        ALL.forEach(node -> cluster.machine(node).crash());
        List<Machine.Image> disks =
                ALL.stream().map(node -> cluster.machine(node).copyDisk()).toList();
        List.of(0, 1, 2).forEach(node -> cluster.machine(node).wipeDisk());
        cluster.bootAll().world.runFor(A_WHILE);
        assertRefusesBecause(MOST_LOST);
        for (int node : List.of(0, 1, 2)) {
            cluster.machine(node).crash();
            cluster.machine(node).restoreDisk(disks.get(node));
            cluster.boot(node);
        }
        cluster.awaitConvergence();
    }

    /// The founder that is away could found the group again, together with the older runs of two others.
    @Test
    void anUnbornGroupConfirmsNobodyOfWhomAFounderHasNotHeard() {
        Cluster empty = new Cluster(1, 0, RaftSettings.defaults()).bootAll();
        var unborn = new Groups.Birth(ALL, Collections.nCopies(5, 0L), false);
        empty.machine(4).losePower();
        List.of(0, 1, 2, 3).forEach(node -> empty.place(node, 0, new Groups.Placement(1, unborn, ALL, 0)));
        empty.world.runFor(A_WHILE);
        assertThat(empty.status(0).getFirst().waitingFor()).containsExactly(4);

        List.of(0, 1, 2, 3).forEach(node -> empty.node(node).proceedWithout(Set.of(4)));
        empty.await("a write", A_WHILE, () -> empty.truth(0).acknowledged() > 0);
    }

    private void settle() {
        cluster.bootAll().await("the cluster has formed", A_WHILE, cluster::isSettled);
        cluster.awaitWrites(A_WHILE);
    }

    private void wipe(int node) {
        cluster.machine(node).losePower();
        cluster.machine(node).wipeDisk();
    }

    private void assertRefusesBecause(Groups.Blockage.Cause cause) {
        for (int node : ALL) {
            assertThat(cluster.status(node).getFirst().leader()).isNegative();
        }
        assertThat(cluster.status(0).getFirst().blockage().cause()).isEqualTo(cause);
    }
}
