package io.landfall.replication.member;

import static io.landfall.replication.member.ScriptedGroup.FOUNDERS;
import static io.landfall.replication.member.ScriptedGroup.GROUP;
import static io.landfall.replication.member.ScriptedGroup.OTHERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

/// The clauses of `spec/old-disks.pml` that matter only in orders of events too rare for random faults to find.
class OldDiskRuleTest {
    private static final int TERM = 5;
    private static final LogEnd BEST = new LogEnd(4, 9);
    private static final LogEnd SHORTER = new LogEnd(4, 8);

    private final ScriptedGroup group = new ScriptedGroup();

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
        group.tell(4, new Note.Ask(42, 0, true));
        assertThat(group.sent(Note.Confirmed.class)).isEmpty();
        acknowledge(2);
        assertThat(group.sent(Note.Confirmed.class)).containsExactly(new Note.Confirmed(42, new LogEnd(TERM + 1, 2)));
    }

    private void confirmWith(LogEnd end) {
        answer(OTHERS, end);
        answer(OTHERS, end);
    }

    private void answer(List<Integer> nodes, LogEnd end) {
        Note.Ask ask = group.lastSent(Note.Ask.class);
        Configuration members = Configuration.founding(FOUNDERS);
        nodes.forEach(node ->
                group.tell(node, new Note.Answer(ask.nonce(), ask.round(), TERM, end, false, members, members)));
    }

    private boolean votesFor(int term, LogEnd candidatesLog) {
        var request = Codec.MODELS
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
        confirmWith(LogEnd.EMPTY);
        int term = group.lastSent(PreVoteRequest.class).getTerm();
        for (int node : List.of(1, 2)) {
            var vote = Codec.MODELS.createPreVoteResponseBuilder().setGroupId(GROUP);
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
            var vote = Codec.MODELS.createVoteResponseBuilder().setGroupId(GROUP);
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
            var ack = Codec.MODELS.createAppendEntriesSuccessResponseBuilder().setGroupId(GROUP);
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
