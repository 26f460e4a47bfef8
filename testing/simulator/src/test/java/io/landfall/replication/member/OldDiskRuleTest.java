package io.landfall.replication.member;

import static io.landfall.replication.member.ScriptedGroup.FOUNDERS;
import static io.landfall.replication.member.ScriptedGroup.GROUP;
import static io.landfall.replication.member.ScriptedGroup.OTHERS;
import static io.landfall.replication.member.ScriptedGroup.OTHERS_RUN;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.Groups;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/// The clauses of `testing/models/old-disks.pml` that matter only in orders of events too rare for random faults to
/// find.
class OldDiskRuleTest {
    private static final int TERM = 5;
    private static final LogEnd BEST = new LogEnd(4, 9);
    private static final LogEnd SHORTER = new LogEnd(4, 8);

    private static final long LATER_RUN = OTHERS_RUN + (1L << 50);

    private final ScriptedGroup group = new ScriptedGroup();

    /// The birth names a run with the same disk number as the drawn one, and a lower count.
    @Test
    void anEmptyDiskThatDrawsTheNumberOfTheFoundersDiskHasStillLostData() {
        ScriptedGroup emptied = new ScriptedGroup(drawn -> new Groups.Birth(
                ScriptedGroup.FOUNDERS,
                List.of(drawn - (1L << 43), OTHERS_RUN, OTHERS_RUN, OTHERS_RUN, OTHERS_RUN),
                true));
        emptied.runFor(Duration.ofSeconds(2));
        emptied.tell(1, new ControlMessage.Ask(42, 0, true, ScriptedGroup.BIRTH, LogEnd.EMPTY));
        assertThat(emptied.lastSent(ControlMessage.Answer.class).lostData()).isTrue();
    }

    @Test
    void aColdStartWaitsForTheLastVoter() {
        answer(List.of(1, 2, 3), SHORTER);
        answer(List.of(1, 2, 3), SHORTER);
        assertThat(votesFor(TERM + 1, SHORTER)).isFalse();
        confirmWith(BEST);
        assertThat(votesFor(TERM + 1, BEST)).isTrue();
    }

    @Test
    void anEntryThatShowsOnlyInTheSecondRoundRaisesTheFloor() {
        answer(OTHERS, SHORTER);
        answer(OTHERS, BEST);
        assertThat(votesFor(TERM + 1, SHORTER)).isFalse();
        assertThat(votesFor(TERM + 2, BEST)).isTrue();
    }

    @Test
    void theHighestTermHeardOfCountsAsVotedIn() {
        confirmWith(BEST);
        assertThat(votesFor(TERM, BEST)).isFalse();
        assertThat(votesFor(TERM + 1, BEST)).isTrue();
    }

    @Test
    void aConfirmedMemberBelowItsFloorDoesNotSayThatItIsIntact() {
        confirmWith(BEST);
        group.tell(1, new ControlMessage.Ask(42, 0, true, ScriptedGroup.BIRTH, LogEnd.EMPTY));
        ControlMessage.Answer answer = group.lastSent(ControlMessage.Answer.class);
        assertThat(answer.trusted()).isTrue();
        assertThat(answer.intact()).isFalse();
    }

    @Test
    void theFloorOutlivesARestart() {
        confirmWith(BEST);
        group.restart();
        assertThat(votesFor(TERM + 1, SHORTER)).isFalse();
        assertThat(votesFor(TERM + 2, BEST)).isTrue();
    }

    @Test
    void aVoteForAnotherCandidacyInTheSameTermDoesNotCount() {
        stand();
        elect(group.candidacy() + 1);
        assertThat(group.sent(AppendEntriesRequest.class)).isEmpty();
        elect(group.candidacy());
        assertThat(group.sent(AppendEntriesRequest.class)).isNotEmpty();
    }

    @Test
    void aLeaderConfirmsAMemberOnlyByAnEntryCommittedAfterItAsked() {
        stand();
        elect(group.candidacy());
        acknowledge(1);
        group.tell(4, new ControlMessage.Ask(42, 0, true, ScriptedGroup.BIRTH, LogEnd.EMPTY));
        assertThat(group.sent(ControlMessage.Confirmed.class)).isEmpty();
        acknowledge(2);
        assertThat(group.sent(ControlMessage.Confirmed.class))
                .containsExactly(new ControlMessage.Confirmed(42, new LogEnd(TERM + 1, 2)));
    }

    @Test
    void anOlderRunGetsNoVoteOnceANewerOneHasAskedEvenAfterARestart() {
        confirmWith(BEST);
        group.tell(1, LATER_RUN, new ControlMessage.Ask(42, 0, true, ScriptedGroup.BIRTH, LogEnd.EMPTY), Fences.NONE);
        group.restart();
        assertThat(votesFor(TERM + 1, BEST)).isFalse();
    }

    /// An empty disk draws a low run. It must learn that it has to outbid the founder's, which never asked
    /// anybody.
    @Test
    void aRunBelowTheOneThatTheBirthNamesIsNeitherAnsweredNorConfirmed() {
        confirmWith(BEST);
        group.tell(
                1, OTHERS_RUN - 1, new ControlMessage.Ask(42, 0, true, ScriptedGroup.BIRTH, LogEnd.EMPTY), Fences.NONE);
        assertThat(group.sent(ControlMessage.Answer.class)).isEmpty();
        assertThat(group.sent(ControlMessage.FenceExchange.class)).isNotEmpty();
    }

    /// Node 2's new run asked only the leader, so the others can know of it from the log alone.
    @Test
    void aMemberThatHoldsTheEntryForANewRunDoesNotCountTheOlderRunsVote() {
        group.unborn();
        confirmWith(LogEnd.EMPTY);
        append(TERM, Fences.NONE.withRun(2, LATER_RUN));
        group.restart();
        win(List.of(1, 3));
        elect(group.candidacy());
        assertThat(group.sent(AppendEntriesRequest.class)).isEmpty();
    }

    @Test
    void aLeadersEntryForAMemberNamesItsRun() {
        stand();
        elect(group.candidacy());
        acknowledge(1);
        group.tell(4, LATER_RUN, new ControlMessage.Ask(42, 0, true, ScriptedGroup.BIRTH, LogEnd.EMPTY), Fences.NONE);
        assertThat(group.lastSent(AppendEntriesRequest.class).getLogEntries())
                .extracting(LogEntry::getOperation)
                .anyMatch(entry -> entry instanceof Fences fences && fences.runOf(4) == LATER_RUN);
    }

    /// The later run may have answered without ever asking anyone.
    @Test
    void anOlderRunGetsNoVoteOnceANewerOneHasAnswered() {
        Configuration members = Configuration.founding(FOUNDERS);
        for (int round = 0; round < 2; round++) {
            ControlMessage.Ask ask = group.lastSent(ControlMessage.Ask.class);
            answer(List.of(2, 3, 4), BEST);
            LogEnd none = LogEnd.EMPTY;
            var empty = new ControlMessage.Answer(
                    ask.nonce(), ask.round(), 0, none, none, false, none, members, members, false);
            group.tell(1, LATER_RUN, empty, Fences.NONE);
        }
        assertThat(group.status().waitingFor()).isEmpty();
        assertThat(votesFor(TERM + 1, BEST)).isFalse();
    }

    /// Those that answered before the closing could still help the named node to commit.
    @Test
    void anotherRoundFollowsAClosing() {
        answer(OTHERS, BEST);
        answer(List.of(1, 2, 3), BEST);
        group.proceedWithout(4);
        group.runFor(Duration.ofSeconds(2));
        assertThat(votesFor(TERM + (1 << 19), BEST)).isFalse();
        answer(List.of(1, 2, 3), BEST);
        assertThat(votesFor(TERM + (1 << 19) + 1, BEST)).isTrue();
    }

    /// Only node 1 knows of the named node's latest run. Closing an earlier one would leave that one free to lead.
    @Test
    void anOrderClosesTheLatestRunThatAnyAnswerNames() {
        answer(List.of(1), BEST, Fences.NONE.withRun(4, LATER_RUN));
        answer(List.of(2, 3), BEST);
        group.proceedWithout(4);
        group.runFor(Duration.ofSeconds(2));
        assertThat(group.fences().isClosed(4)).isTrue();
        assertThat(group.fences().admits(4, LATER_RUN)).isFalse();
    }

    @Test
    void anAnswerFromARunThatHasBeenSupersededSinceDoesNotCount() {
        answer(OTHERS, BEST);
        answer(List.of(1, 2, 3), BEST);
        group.tell(3, OTHERS_RUN, new ControlMessage.FenceExchange(false), Fences.NONE.withRun(2, LATER_RUN));
        answer(List.of(4), BEST);
        assertThat(group.status().waitingFor()).containsExactly(2);
    }

    @Test
    void aProcessThatHearsOfALaterRunOfItsNodeStopsVotingAndBeginsAHigherOne() {
        confirmWith(BEST);
        long later = group.run() + (5L << 50);
        group.tell(1, OTHERS_RUN, new ControlMessage.FenceExchange(false), Fences.NONE.withRun(0, later));
        assertThat(votesFor(TERM + 1, BEST)).isFalse();

        group.runFor(Duration.ofMillis(600));
        assertThat(group.run()).isGreaterThan(later);
        assertThat(votesFor(TERM + 2, BEST)).isFalse();
        confirmWith(BEST);
        assertThat(votesFor(TERM + 3, BEST)).isTrue();
    }

    /// The run that goes on would otherwise take itself for an old copy each time that it was confirmed.
    @Test
    void theLogOfASecondProcessThatIsNotAdmittedIsNoEvidenceAgainstTheFirst() {
        confirmWith(BEST);
        group.tell(1, OTHERS_RUN + 1, new ControlMessage.Ask(42, 0, true, ScriptedGroup.BIRTH, BEST), Fences.NONE);
        assertThat(group.fences().showsAsOld(1, OTHERS_RUN, SHORTER)).isFalse();

        group.tell(1, LATER_RUN, new ControlMessage.Ask(43, 0, true, ScriptedGroup.BIRTH, BEST), Fences.NONE);
        assertThat(group.fences().showsAsOld(1, OTHERS_RUN, SHORTER)).isTrue();
        assertThat(group.fences().admits(1, OTHERS_RUN)).isFalse();
    }

    @Test
    void anEmptyDiskThatDrawsTheNumberOfTheOneItReplacesStillSaysThatItLostData() {
        var wiped = new ScriptedGroup(drawn -> new Groups.Birth(FOUNDERS, Collections.nCopies(5, drawn ^ 1), true));
        wiped.runFor(Duration.ofSeconds(1));
        wiped.tell(1, LATER_RUN, new ControlMessage.Ask(1, 0, true, ScriptedGroup.BIRTH, LogEnd.EMPTY), Fences.NONE);
        assertThat(wiped.lastSent(ControlMessage.Answer.class).lostData()).isTrue();
    }

    /// One of the three may have taken this member's log as its floor, and would then elect neither of the others.
    @Test
    void aMemberWithTheBestLogDoesNotWaitForTheOthersToElectALeader() {
        group.unborn();
        confirmWith(LogEnd.EMPTY);
        append(TERM + 1, new byte[1]);
        group.runFor(Duration.ofMillis(100));
        group.restartAfterAPowerCut();
        group.proceedWithout(4);
        Configuration members = Configuration.founding(FOUNDERS);
        for (int times = 0; times < 30; times++) {
            ControlMessage.Ask ask = group.lastSent(ControlMessage.Ask.class);
            var trusted = new ControlMessage.Answer(
                    ask.nonce(), ask.round(), TERM, SHORTER, LogEnd.EMPTY, true, LogEnd.EMPTY, members, members, false);
            List.of(1, 2, 3).forEach(node -> group.tell(node, trusted));
        }
        assertThat(group.status().catchingUp()).isFalse();
    }

    /// Seed 960027685. An operator who saw the old run resume would take the node for recovered.
    @Test
    void aRunThatWasGivenUpIsNotResumedAlthoughTheDiskHasNotRecordedThat() {
        ScriptedGroup born = ScriptedGroup.born();
        long givenUp = born.run();
        born.slowDisk(1_000_000);
        born.tell(1, OTHERS_RUN, new ControlMessage.FenceExchange(false), Fences.NONE.withRun(0, LATER_RUN));
        born.runFor(Duration.ofSeconds(2));
        assertThat(born.run()).isNotEqualTo(givenUp);

        born.slowDisk(1);
        born.restart();
        assertThat(born.run()).isNotEqualTo(givenUp);
        assertThat(born.status().catchingUp()).isTrue();
    }

    /// A crash would otherwise make a bad replica of one that the operator has seen recover.
    @Test
    void aMemberIsCatchingUpUntilItsConfirmationIsDurable() {
        group.unborn();
        group.runFor(Duration.ofMillis(100));
        group.slowDisk(100_000);
        confirmWith(LogEnd.EMPTY);
        assertThat(group.count(RaftEvent.COLD_STARTS)).isOne();
        assertThat(group.status().catchingUp()).isTrue();

        group.slowDisk(1);
        group.runFor(Duration.ofMinutes(2));
        assertThat(group.status().catchingUp()).isFalse();
    }

    @Test
    void anAppliedEntryThatIsInNoLogBlocksAColdStart() {
        for (int round = 0; round < 2; round++) {
            ControlMessage.Ask ask = group.lastSent(ControlMessage.Ask.class);
            answer(List.of(1, 2, 3), SHORTER);
            Configuration members = Configuration.founding(FOUNDERS);
            group.tell(
                    4,
                    new ControlMessage.Answer(
                            ask.nonce(),
                            ask.round(),
                            TERM,
                            SHORTER,
                            BEST,
                            false,
                            LogEnd.EMPTY,
                            members,
                            members,
                            false));
        }
        assertThat(group.status().blockage())
                .isEqualTo(new Groups.Blockage(Groups.Blockage.Cause.ENTRIES_MISSING, List.of(4)));
    }

    @Test
    void aMemberWhoseCommittedEntryTheLeaderLacksStopsAndKeepsIt() {
        group.unborn();
        confirmWith(LogEnd.EMPTY);
        append(TERM, ValueCodec.EMPTY);
        append(TERM + 1, ValueCodec.EMPTY);
        assertThat(group.sent(AppendEntriesSuccessResponse.class))
                .extracting(RaftMessage::getTerm)
                .containsOnly(TERM);
        assertThat(group.status().catchingUp()).isTrue();
        assertThat(group.status().appliedIndex()).isOne();
    }

    /// The directory lets a node go on a leader's report, and a leader that has restarted goes by its own disk.
    @Test
    void aLeaderIsReportedOnlyOnceItHasCommittedInItsTerm() {
        stand();
        elect(group.candidacy());
        assertThat(group.status().leader()).isNegative();
        acknowledge(1);
        assertThat(group.status().leader()).isZero();
    }

    /// Node 1 leads that term, and has committed this as its first entry.
    private void append(int term, Object operation) {
        LogEntry entry = RaftMessageCodec.MODELS
                .createLogEntryBuilder()
                .setIndex(1)
                .setTerm(term)
                .setOperation(operation)
                .build();
        group.tell(
                1,
                RaftMessageCodec.MODELS
                        .createAppendEntriesRequestBuilder()
                        .setGroupId(GROUP)
                        .setSender(new Peer(1))
                        .setTerm(term)
                        .setCommitIndex(1)
                        .setLogEntries(List.of(entry))
                        .build(),
                0);
    }

    private void confirmWith(LogEnd end) {
        answer(OTHERS, end);
        answer(OTHERS, end);
        group.runFor(Duration.ofMillis(60));
    }

    private void answer(List<Integer> nodes, LogEnd end) {
        answer(nodes, end, Fences.NONE);
    }

    private void answer(List<Integer> nodes, LogEnd end, Fences known) {
        ControlMessage.Ask ask = group.lastSent(ControlMessage.Ask.class);
        Configuration members = Configuration.founding(FOUNDERS);
        nodes.forEach(node -> group.tell(
                node,
                OTHERS_RUN,
                new ControlMessage.Answer(
                        ask.nonce(),
                        ask.round(),
                        TERM,
                        end,
                        LogEnd.EMPTY,
                        false,
                        LogEnd.EMPTY,
                        members,
                        members,
                        false),
                known));
    }

    private boolean votesFor(int term, LogEnd candidatesLog) {
        var request = RaftMessageCodec.MODELS
                .createVoteRequestBuilder()
                .setGroupId(GROUP)
                .setSender(new Peer(1))
                .setTerm(term)
                .setLastLogTerm(candidatesLog.term())
                .setLastLogIndex(candidatesLog.index())
                .setSticky(false);
        group.tell(1, request.build(), 7);
        return group.sent(VoteResponse.class).stream().anyMatch(vote -> vote.getTerm() == term && vote.isGranted());
    }

    private void stand() {
        group.unborn();
        confirmWith(LogEnd.EMPTY);
        win(List.of(1, 2));
    }

    /// These nodes grant its pre-vote.
    private void win(List<Integer> nodes) {
        int term = group.lastSent(PreVoteRequest.class).getTerm();
        for (int node : nodes) {
            var vote = RaftMessageCodec.MODELS.createPreVoteResponseBuilder().setGroupId(GROUP);
            group.tell(
                    node,
                    vote.setSender(new Peer(node))
                            .setTerm(term)
                            .setGranted(true)
                            .build(),
                    0);
        }
        assertThat(group.lastSent(VoteRequest.class).getTerm()).isEqualTo(TERM + 1);
    }

    private void elect(long candidacy) {
        for (int node : List.of(1, 2)) {
            var vote = RaftMessageCodec.MODELS.createVoteResponseBuilder().setGroupId(GROUP);
            group.tell(
                    node,
                    vote.setSender(new Peer(node))
                            .setTerm(TERM + 1)
                            .setGranted(true)
                            .build(),
                    candidacy);
        }
    }

    private void acknowledge(long index) {
        long sequence = group.lastSent(AppendEntriesRequest.class).getFlowControlSequenceNumber();
        for (int node : List.of(1, 2)) {
            var ack = RaftMessageCodec.MODELS
                    .createAppendEntriesSuccessResponseBuilder()
                    .setGroupId(GROUP);
            group.tell(
                    node,
                    ack.setSender(new Peer(node))
                            .setTerm(TERM + 1)
                            .setLastLogIndex(index)
                            .setFlowControlSequenceNumber(sequence)
                            .build(),
                    0);
        }
    }
}
