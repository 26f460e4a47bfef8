package io.landfall.replication.member;

import static io.landfall.replication.member.FastPathScripts.FOLLOWED_TERM;
import static io.landfall.replication.member.FastPathScripts.LED_TERM;
import static io.landfall.replication.member.ScriptedGroup.GROUP;
import static io.landfall.replication.member.ScriptedGroup.OTHERS;
import static io.landfall.replication.member.ScriptedGroup.OTHERS_RUN;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.member.ScriptedGroup.Acknowledgement;
import io.landfall.replication.member.ScriptedGroup.Row;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/// What a leader streams, and which acknowledgements it counts. Entry 1 is committed, and all four followers stream.
@ParameterizedClass
@ValueSource(booleans = {false, true})
class FastPathLeaderTest {
    private static final long LATER_RUN = OTHERS_RUN + (1L << 50);

    private final ScriptedGroup group = FastPathScripts.leading();
    private final List<String> done = new ArrayList<>();

    @Parameter
    boolean appliesLater;

    @Test
    void whatHasCommittedIsAppliedWithinATick() {
        write("a");
        write("b");
        acknowledge(1, 2, 0);
        acknowledge(2, 2, 0);
        group.runFor(Duration.ofMillis(60));

        assertThat(group.status().appliedIndex()).isEqualTo(2);
    }

    @Test
    void entriesStreamAheadOfTheirAcknowledgementsAndCommitInOrderWithAMajority() {
        int requests = group.sent(AppendEntriesRequest.class).size();
        write("a");
        write("b");
        assertThat(group.sent(Row.class).stream().filter(Row::hasEntry)).hasSize(2 * OTHERS.size());
        acknowledge(1, 3, 0);
        acknowledge(1, 3, 0);
        assertThat(done).isEmpty();
        acknowledge(2, 2, 0);
        assertThat(done).containsExactly("a");
        acknowledge(3, 3, 0);
        assertThat(done).containsExactly("a", "b");
        assertThat(group.sent(AppendEntriesRequest.class)).hasSize(requests);
    }

    @Test
    void aLeaderCountsItsOwnEntryOnlyAfterItsFsync() {
        group.slowDisk(10_000);
        write("a");
        acknowledge(1, 2, 0);
        acknowledge(2, 2, 0);
        assertThat(done).isEmpty();
        acknowledge(3, 2, 0);
        assertThat(done).containsExactly("a");
    }

    /// A rival whose last entry is of a term in between could still replace it.
    @Test
    void anEntryOfAnEarlierTermIsCommittedOnlyWithOneOfThisTerm() {
        ScriptedGroup successor = FastPathScripts.following();
        successor.tellRow(1, OTHERS_RUN, GROUP, new LogEnd(FOLLOWED_TERM, 1), 1, new byte[1], 0);
        int term = FOLLOWED_TERM + 1;
        FastPathScripts.elect(successor, term);
        OTHERS.forEach(node -> successor.tell(node, RaftMessageCodec.asResponse(GROUP, new Peer(node), term, 1), 0));
        successor.runFor(Duration.ofMillis(600));

        OTHERS.forEach(node -> successor.tellAcknowledgement(node, new Acknowledgement(OTHERS_RUN, term, 2, 0)));
        assertThat(successor.status().appliedIndex()).isOne();
        OTHERS.forEach(node -> successor.tellAcknowledgement(node, new Acknowledgement(OTHERS_RUN, term, 3, 0)));
        assertThat(successor.status().appliedIndex()).isEqualTo(3);
    }

    @Test
    void anAcknowledgementFromAnOlderRunCountsForNothing() {
        assertFencedBy(Fences.NONE.withRun(2, LATER_RUN));
    }

    @Test
    void anAcknowledgementFromAClosedRunCountsForNothing() {
        assertFencedBy(Fences.NONE.withRun(2, OTHERS_RUN).closing(2));
    }

    /// Until then only this member's disk shows that the run has taken part.
    @Test
    void aRunThatItHeardOfBeforeItsElectionIsLoggedWithoutWaitingForAHeartbeat() {
        ScriptedGroup successor = FastPathScripts.following();
        successor.tellAcknowledgement(4, new Acknowledgement(LATER_RUN, FOLLOWED_TERM, 1, 0));
        int term = FOLLOWED_TERM + 1;
        FastPathScripts.elect(successor, term);
        long sequence = successor.lastSent(AppendEntriesRequest.class).getFlowControlSequenceNumber();
        for (int node : List.of(1, 2, 1)) {
            var ack = RaftMessageCodec.MODELS
                    .createAppendEntriesSuccessResponseBuilder()
                    .setGroupId(GROUP);
            ack.setSender(new Peer(node)).setTerm(term).setLastLogIndex(2).setFlowControlSequenceNumber(sequence);
            successor.tell(node, ack.build(), 0);
        }

        assertThat(successor.sent(AppendEntriesRequest.class))
                .flatMap(AppendEntriesRequest::getLogEntries)
                .anyMatch(entry ->
                        entry.getOperation() instanceof Fences logged && logged.confirmedRunOf(4) == LATER_RUN);
    }

    @Test
    void anAcknowledgementOfAnotherTermCountsForNothing() {
        long check = read("read");
        write("a");
        for (int node : OTHERS) {
            group.tellAcknowledgement(node, new Acknowledgement(OTHERS_RUN, LED_TERM - 1, 2, check));
        }
        assertThat(done).isEmpty();
    }

    @Test
    void anAcknowledgementOfWhatWasNeverSentCountsForNothing() {
        acknowledge(1, 2, 1);
        acknowledge(2, 2, 1);
        var _ = read("read");
        write("a");
        acknowledge(3, 1, 0);
        assertThat(done).isEmpty();
    }

    @Test
    void aReadIsConfirmedByAMajoritysAnswersToItsOwnCheckWithoutAnEntry() {
        long first = read("first");
        long second = read("second");
        acknowledge(1, 1, second);
        acknowledge(1, 1, second);
        assertThat(done).isEmpty();
        acknowledge(2, 1, first);
        assertThat(done).containsExactly("first");
        acknowledge(3, 1, second);
        assertThat(done).containsExactly("first", "second");
        assertThat(group.sent(Row.class)).noneMatch(Row::hasEntry);
    }

    /// The others have elected a successor, and only answers from before that are still on their way.
    @Test
    void aDeposedLeaderConfirmsNoRead() {
        long old = read("before");
        write("a");
        var _ = read("after");
        OTHERS.forEach(node -> acknowledge(node, 2, old));
        group.runFor(Duration.ofSeconds(5));
        assertThat(done).containsExactly("before", "a");
    }

    @Test
    void aReadWhoseCheckWasLostIsConfirmedByAnEntry() {
        var _ = read("read");
        group.runFor(Duration.ofMillis(110));
        acknowledge(1, 2, 0);
        acknowledge(2, 2, 0);
        assertThat(done).containsExactly("read");
    }

    @Test
    void aLostBatchIsSentAgainAsSoonAsALaterOneIsRefused() {
        write("a");
        write("b");
        var refusal = RaftMessageCodec.MODELS
                .createAppendEntriesFailureResponseBuilder()
                .setGroupId(GROUP);
        group.tell(
                1,
                refusal.setSender(new Peer(1))
                        .setTerm(LED_TERM)
                        .setExpectedNextIndex(2)
                        .build(),
                0);
        assertThat(group.lastSent(AppendEntriesRequest.class).getLogEntries())
                .map(LogEntry::getIndex)
                .containsExactly(2L, 3L);
    }

    /// A follower refuses that heartbeat if it lacks the entry, and otherwise acknowledges the entry again.
    @Test
    void aLostBatchThatNothingFollowsIsFoundByAHeartbeat() {
        write("a");
        group.runFor(Duration.ofMillis(200));
        assertThat(group.sent(Row.class)).contains(new Row(1, LED_TERM, 2, false, 0));
        assertThat(group.count(RaftEvent.STREAMS_HANDED_BACK)).isZero();
    }

    @Test
    void aFollowerThatStaysSilentIsStreamedNoMoreEntries() {
        write("a");
        group.runFor(Duration.ofMillis(1200));
        write("b");
        assertThat(group.sent(Row.class)).filteredOn(Row::hasEntry).allMatch(row -> row.previous() == 1);
    }

    private void assertFencedBy(Fences fences) {
        group.tell(3, OTHERS_RUN, new ControlMessage.FenceExchange(false), fences);
        long check = read("read");
        write("a");
        acknowledge(1, 2, check);
        acknowledge(2, 2, check);
        assertThat(done).isEmpty();
        acknowledge(3, 2, check);
        assertThat(done).containsExactly("read", "a");
    }

    private void write(String name) {
        group.lead(leadership -> {
            if (appliesLater) {
                leadership.appendToApplyLater(new byte[] {42}, () -> done.add(name));
            } else {
                leadership.append(new byte[] {42}, () -> done.add(name));
            }
        });
    }

    /// Returns the number of the check that it sends.
    private long read(String name) {
        group.lead(leadership -> leadership.confirm(() -> done.add(name)));
        return group.sent(Row.class).stream().mapToLong(Row::check).max().orElseThrow();
    }

    private void acknowledge(int node, long index, long check) {
        group.tellAcknowledgement(node, new Acknowledgement(OTHERS_RUN, LED_TERM, index, check));
    }
}
