package io.landfall.simulator.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.replication.Groups;
import io.landfall.replication.RaftSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FarMemberTest {
    private static final Duration ONE_WAY = Duration.ofMillis(175);
    private static final Duration VERY_FAR = Duration.ofMillis(300);
    private static final int ENTRIES_PER_MESSAGE = 512;

    @Test
    void aNewMemberInAFarRegionGetsItsVoteWhileTheGroupIsBusy() {
        awaitItsVote(withANewMember(ONE_WAY, RaftSettings.defaults()));
    }

    @ParameterizedTest
    @ValueSource(ints = {250, 300, 450, 1000})
    void aNewMemberWhoseRoundTripTakesOverTwoHeartbeatsGetsItsVote(int oneWayMillis) {
        awaitItsVote(withANewMember(Duration.ofMillis(oneWayMillis), RaftSettings.defaults()));
    }

    /// See "A member over 5 s away never gets its vote" among the known issues.
    @Test
    void knownIssueANewMemberSixSecondsAwayGetsNoVote() {
        Cluster cluster = withANewMember(Duration.ofSeconds(6), RaftSettings.defaults());
        cluster.world.runFor(Duration.ofMinutes(3));
        assertThat(cluster.status(5).getFirst().appliedIndex()).as("the scene").isPositive();

        List<Integer> voters = cluster.status(0).getFirst().voters();

        assertThatThrownBy(() -> assertThat(voters).contains(5)).isInstanceOf(AssertionError.class);
    }

    /// The same known issue. This member gets its vote, but cannot take a near voter's place.
    @Test
    void knownIssueAVoterWithARoundTripOfFourSecondsMakesNoMajorityOnceTheLeaderDies() {
        loseTheLeaderAndAnother(Duration.ofSeconds(1)).awaitWrites(Duration.ofMinutes(3));

        Cluster farther = loseTheLeaderAndAnother(Duration.ofSeconds(2));

        assertThatThrownBy(() -> farther.awaitWrites(Duration.ofMinutes(3))).isInstanceOf(AssertionError.class);
    }

    @Test
    void aFarMemberKeepsUpWithMoreEntriesInARoundTripThanOneMessageHolds() {
        Cluster cluster = new Cluster(1, 1, RaftSettings.defaults());
        cluster.depth = 28;
        awaitItsVote(withANewMember(VERY_FAR, cluster));

        long before = cluster.truth(0).last();
        cluster.world.runFor(VERY_FAR.multipliedBy(20));
        long inARoundTrip = (cluster.truth(0).last() - before) / 10;
        assertThat(inARoundTrip).isGreaterThan(ENTRIES_PER_MESSAGE);
        Groups.Status far = cluster.status(5).getFirst();
        assertThat(cluster.truth(0).last() - far.appliedIndex()).isLessThan(4 * inARoundTrip);
    }

    /// Each is fed from the log for good, and a loop lets only eight groups catch up at a time.
    @Test
    void aFarNodeGetsItsVoteInManyBusyGroups() {
        Cluster cluster = new Cluster(1, 40, RaftSettings.defaults());
        cluster.evenlyBusy = true;
        withANewMember(Duration.ofMillis(450), cluster);
        cluster.await(
                "the far member votes",
                Duration.ofSeconds(60),
                () -> cluster.all(5, member -> member.voters().contains(5)));
    }

    @Test
    void aLearnerThatTakesNoEntriesGetsNoVote() {
        Cluster cluster = withANewMember(VERY_FAR, RaftSettings.defaults());
        cluster.slowStores.add(cluster.machine(5).process().store());
        cluster.world.runFor(Duration.ofSeconds(30));
        assertThat(cluster.status(0).getFirst().voters()).doesNotContain(5);
    }

    @Test
    void aLongerHeartbeatGivesSuchAMemberItsVote() {
        RaftSettings usual = RaftSettings.defaults();
        RaftSettings slow = new RaftSettings(
                VERY_FAR.multipliedBy(2),
                usual.heapLogBytes(),
                usual.heapLogEntries(),
                usual.checkpointBytes(),
                usual.keptLogBytes(),
                usual.pinnedLogBytes(),
                usual.copyBytesPerSecond(),
                usual.handBackShare());
        awaitItsVote(withANewMember(VERY_FAR, slow));
    }

    private static Cluster withANewMember(Duration oneWay, RaftSettings settings) {
        return withANewMember(oneWay, new Cluster(1, 1, settings));
    }

    private static Cluster withANewMember(Duration oneWay, Cluster cluster) {
        cluster.bootAll().await("formed", Duration.ofSeconds(10), cluster::isSettled);
        cluster.machine(4).losePower();
        for (int near = 0; near < 4; near++) {
            cluster.world.wires().delay(near, 5, oneWay);
            cluster.world.wires().delay(5, near, oneWay);
        }
        cluster.replace(4, 5);
        cluster.boot(5);
        return cluster;
    }

    private static Cluster loseTheLeaderAndAnother(Duration oneWay) {
        Cluster cluster = withANewMember(oneWay, RaftSettings.defaults());
        awaitItsVote(cluster);
        int leader = cluster.status(0).getFirst().leader();
        cluster.machine(leader).losePower();
        cluster.machine((leader + 1) % 4).losePower();
        cluster.world.runFor(Duration.ofSeconds(1));
        return cluster;
    }

    private static void awaitItsVote(Cluster cluster) {
        cluster.await("the far member votes", Duration.ofSeconds(60), cluster::isSettled);
    }
}
