package io.landfall.replication.member;

import static io.landfall.replication.member.FastPathScripts.FOLLOWED_TERM;
import static io.landfall.replication.member.ScriptedGroup.GROUP;
import static io.landfall.replication.member.ScriptedGroup.OTHERS_RUN;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.member.ScriptedGroup.Acknowledgement;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// What a follower does with the rows of a batch. Node 1 leads, and entry 1 is committed.
class FastPathFollowerTest {
    private static final long LATER_RUN = OTHERS_RUN + (1L << 50);
    private static final byte[] ENTRY = {42};
    private static final Duration SETTLED = Duration.ofMillis(40);

    /// Each write and each fsync then takes from 0.2 s to several seconds.
    private static final int VERY_SLOW = 10_000;

    private final ScriptedGroup group = FastPathScripts.following();

    @Test
    void aRowThatContinuesTheLogIsAcknowledgedWithoutMicroRaft() {
        append(2);
        append(3);
        assertThat(acknowledgedIndexes()).containsExactly(2L, 3L);
        assertThat(group.count(RaftEvent.APPENDS_HANDED_BACK)).isZero();
    }

    @Test
    void anEntryIsNotAcknowledgedBeforeItsFsync() {
        group.slowDisk(VERY_SLOW);
        append(2);
        assertThat(acknowledgedIndexes()).isEmpty();
        assertThat(group.lastSent(Acknowledgement.class, Duration.ofMinutes(10)).index())
                .isEqualTo(2);
    }

    /// The answer to a heartbeat, or to a repeated row, also says that the follower holds the entry.
    @Test
    void noOtherAnswerVouchesForAnEntryBeforeItsFsync() {
        group.slowDisk(VERY_SLOW);
        append(2);
        check(2, 1);
        append(2);
        assertThat(acknowledgedIndexes()).isEmpty();
        assertThat(group.sent(AppendEntriesSuccessResponse.class)).allMatch(ack -> ack.getLastLogIndex() == 1);
    }

    /// If such answers waited, a disk that hangs would keep one on the heap for every read of every other group.
    @Test
    void aCheckOfTheLeadershipDoesNotWaitForAnotherGroupsFsync() {
        int other = GROUP + 2;
        group.addGroup(other);
        FastPathScripts.follow(group, other);
        group.runFor(SETTLED);
        group.slowDisk(VERY_SLOW);
        group.tellRow(1, OTHERS_RUN, other, new LogEnd(FOLLOWED_TERM, 1), 1, ENTRY, 0);
        check(1, 7);
        assertThat(group.sent(Acknowledgement.class))
                .containsExactly(new Acknowledgement(group.run(), FOLLOWED_TERM, 1, 7));
    }

    @Test
    void aRowAfterAGapIsRefusedAndTheRefusalNamesTheGap() {
        append(3);
        assertThat(acknowledgedIndexes()).isEmpty();
        assertThat(group.lastSent(AppendEntriesFailureResponse.class).getExpectedNextIndex())
                .isEqualTo(2);
    }

    @Test
    void aHeartbeatAfterAGapIsNotAcknowledged() {
        check(2, 1);
        assertThat(acknowledgedIndexes()).isEmpty();
    }

    @Test
    void aRepeatedRowIsNotAppendedTwice() {
        append(2);
        append(2);
        append(3);
        assertThat(acknowledgedIndexes()).containsExactly(2L, 3L);
    }

    /// The new leader's entry 2 never arrived, so the member's own entry 2 is the old leader's.
    @Test
    void aRowIsNotAppendedAfterAnEntryOfAnotherTerm() {
        append(2);
        for (int times = 0; times < 2; times++) {
            group.tellRow(2, OTHERS_RUN, GROUP, new LogEnd(FOLLOWED_TERM + 1, 2), 2, ENTRY, 0);
        }
        group.runFor(Duration.ofMillis(200));
        assertThat(acknowledgedIndexes()).containsExactly(2L);
        assertThat(group.status().appliedIndex()).isOne();
    }

    @Test
    void aMemberThatHasVotedInALaterTermAcknowledgesNeitherEntriesNorChecks() {
        voteFor(2, new LogEnd(FOLLOWED_TERM, 1));
        append(2);
        check(1, 1);
        assertThat(acknowledgedIndexes()).isEmpty();
        assertThat(group.lastSent(AppendEntriesFailureResponse.class).getTerm()).isEqualTo(FOLLOWED_TERM + 1);
    }

    @Test
    void aBatchFromAnOlderRunCountsForNothing() {
        assertFencedBy(Fences.NONE.withRun(1, LATER_RUN));
    }

    @Test
    void aBatchFromAClosedRunCountsForNothing() {
        assertFencedBy(Fences.NONE.withRun(1, OTHERS_RUN).closing(1));
    }

    /// The leader would take it for the word of a run that has been confirmed.
    @Test
    void anAcknowledgementNeverGoesOutUnderALaterRunThanTheOneThatGaveIt() {
        long first = group.run();
        group.slowDisk(VERY_SLOW);
        append(2);
        group.tell(
                2,
                OTHERS_RUN,
                new ControlMessage.FenceExchange(false),
                Fences.NONE.withRun(0, first).closing(0));
        group.runFor(Duration.ofMillis(100));
        assertThat(group.run()).isGreaterThan(first);
        group.slowDisk(1);
        group.runFor(Duration.ofSeconds(20));
        assertThat(acknowledgedIndexes()).isEmpty();
    }

    @Test
    void onlyWhatTheLeaderHasCommittedIsApplied() {
        append(2);
        append(3);
        group.tellRow(1, OTHERS_RUN, GROUP, new LogEnd(FOLLOWED_TERM, 3), 2, null, 0);
        group.runFor(Duration.ofMillis(200));
        assertThat(group.status().appliedIndex()).isEqualTo(2);
        group.restart();
        assertThat(group.status().appliedIndex()).isLessThan(3);
    }

    @Test
    void whatWasLeftToApplyLaterIsAppliedWhenTheLeaderFallsSilent() {
        leaveEntryTwoUnapplied();
        group.runFor(Duration.ofMillis(200));
        assertThat(group.status().appliedIndex()).isEqualTo(2);
    }

    /// That takes more bad disks than a group survives, and this member may then have the only copy.
    @Test
    void aCommittedEntryThatWasLeftToApplyLaterIsNotOverwritten() {
        leaveEntryTwoUnapplied();
        var rival = ValueCodec.entry(2, FOLLOWED_TERM + 1, ENTRY);
        group.tell(2, FastPathScripts.request(GROUP, 2, new LogEnd(FOLLOWED_TERM, 1), 1, rival), 0);
        assertThat(group.count(RaftEvent.FORKS_FOUND)).isOne();
    }

    /// An order may be wrong, and only an applied entry shows as a fork when the member returns.
    @Test
    void aMemberWhoseRunIsClosedFirstAppliesWhatItKnowsToBeCommitted() {
        leaveEntryTwoUnapplied();
        Fences closed = Fences.NONE.withRun(0, group.run()).closing(0);
        group.tell(2, OTHERS_RUN, new ControlMessage.FenceExchange(false), closed);
        assertThat(group.status().appliedIndex()).isEqualTo(2);
    }

    /// Entry 2 opens the tail. The next tick closes it, and so would hide a mistake.
    @Retention(RetentionPolicy.RUNTIME)
    @ParameterizedTest
    @ValueSource(ints = {0, 10, 20, 30, 40})
    private @interface AtEachPointOfATick {}

    @AtEachPointOfATick
    void aCandidateWithoutTheEntriesOfTheTailGetsNoVote(int millis) {
        group.runFor(Duration.ofMillis(millis));
        append(2);
        append(3);
        assertThat(askForVote(2, new LogEnd(FOLLOWED_TERM, 2))).isFalse();
    }

    @AtEachPointOfATick
    void anOpenTailTakesNoRowOnceTheMemberHasVoted(int millis) {
        group.runFor(Duration.ofMillis(millis));
        append(2);
        group.tell(2, voteRequest(2, new LogEnd(FOLLOWED_TERM, 2)), 7);
        append(3);
        assertThat(acknowledgedIndexes()).containsExactly(2L);
    }

    @AtEachPointOfATick
    void anOpenTailTakesNoRowOnceItsLeadersRunIsFenced(int millis) {
        group.runFor(Duration.ofMillis(millis));
        append(2);
        group.tell(2, OTHERS_RUN, new ControlMessage.FenceExchange(false), Fences.NONE.withRun(1, LATER_RUN));
        append(3);
        assertThat(acknowledgedIndexes()).containsExactly(2L);
    }

    @AtEachPointOfATick
    void anOpenTailTakesNoRowOfAnOlderRun(int millis) {
        group.runFor(Duration.ofMillis(millis));
        group.tellRow(1, LATER_RUN, GROUP, new LogEnd(FOLLOWED_TERM, 1), 1, ENTRY, 0);
        append(3);
        assertThat(acknowledgedIndexes()).containsExactly(2L);
    }

    @AtEachPointOfATick
    void anOpenTailTakesNoRowAfterAGap(int millis) {
        group.runFor(Duration.ofMillis(millis));
        append(2);
        append(4);
        assertThat(acknowledgedIndexes()).containsExactly(2L);
    }

    /// Its tail has stayed open for up to a dozen ticks, in which MicroRaft has heard nothing.
    @ParameterizedTest
    @ValueSource(ints = {80, 100, 120})
    void aBusyFollowerStaysLoyalForAsLongAfterItsLastRowAsAnyOther(int rows) {
        for (long index = 2; index <= rows; index++) {
            append(index);
        }
        group.runFor(Duration.ofMillis(900));
        assertThat(askForPreVote(rows)).isFalse();
        assertThat(group.count(RaftEvent.LEADERS_TIMED_OUT)).isZero();

        group.runFor(Duration.ofMillis(500));
        assertThat(askForPreVote(rows)).isTrue();
        assertThat(group.count(RaftEvent.LEADERS_TIMED_OUT)).isOne();
    }

    private boolean askForPreVote(long last) {
        var request = RaftMessageCodec.MODELS
                .createPreVoteRequestBuilder()
                .setGroupId(GROUP)
                .setSender(new Peer(2));
        request.setTerm(FOLLOWED_TERM + 1).setLastLogTerm(FOLLOWED_TERM).setLastLogIndex(last);
        group.tell(2, request.build(), 0);
        return group.lastSent(PreVoteResponse.class).isGranted();
    }

    @Test
    void aRestartFindsTheEntriesOfTheTail() {
        for (long index = 2; index <= 40; index++) {
            group.tellRow(1, OTHERS_RUN, GROUP, new LogEnd(FOLLOWED_TERM, index - 1), index - 1, ENTRY, 0);
        }
        assertThat(acknowledgedIndexes()).endsWith(40L).hasSize(39);
        group.restart();
        assertThat(group.status().appliedIndex()).isEqualTo(39);
        assertThat(askForVote(2, new LogEnd(FOLLOWED_TERM, 39))).isFalse();
    }

    private void leaveEntryTwoUnapplied() {
        append(2);
        group.tellRow(1, OTHERS_RUN, GROUP, new LogEnd(FOLLOWED_TERM, 2), 2, ENTRY, 0);
    }

    private void assertFencedBy(Fences fences) {
        group.tell(2, OTHERS_RUN, new ControlMessage.FenceExchange(false), fences);
        append(2);
        check(1, 1);
        assertThat(acknowledgedIndexes()).isEmpty();
        assertThat(group.sent(ControlMessage.FenceExchange.class)).isNotEmpty();
        // A candidate without entry 2 gets a vote only if the row was not appended either.
        voteFor(2, new LogEnd(FOLLOWED_TERM, 1));
    }

    private void voteFor(int candidate, LogEnd log) {
        assertThat(askForVote(candidate, log)).isTrue();
    }

    private boolean askForVote(int candidate, LogEnd log) {
        group.tell(candidate, voteRequest(candidate, log), 7);
        return group.lastSent(VoteResponse.class).isGranted();
    }

    private static VoteRequest voteRequest(int candidate, LogEnd log) {
        return RaftMessageCodec.MODELS
                .createVoteRequestBuilder()
                .setGroupId(GROUP)
                .setSender(new Peer(candidate))
                .setTerm(FOLLOWED_TERM + 1)
                .setLastLogTerm(log.term())
                .setLastLogIndex(log.index())
                .setSticky(false)
                .build();
    }

    private void append(long index) {
        group.tellRow(1, OTHERS_RUN, GROUP, new LogEnd(FOLLOWED_TERM, index - 1), 1, ENTRY, 0);
    }

    private void check(long last, long number) {
        group.tellRow(1, OTHERS_RUN, GROUP, new LogEnd(FOLLOWED_TERM, last), 1, null, number);
    }

    private List<Long> acknowledgedIndexes() {
        group.runFor(SETTLED);
        return group.sent(Acknowledgement.class).stream()
                .map(Acknowledgement::index)
                .toList();
    }
}
