package io.landfall.replication.member;

import static io.landfall.replication.member.ScriptedGroup.FOUNDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.Groups.Tie;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/// A node's status lists every member that may have a vote, however old the disk that says otherwise.
class RetirementTest {
    private static final List<Integer> LATER = List.of(1, 2, 3, 4, 5);
    private static final Configuration REMOVAL = new Configuration(10, LATER, LATER);
    private static final LogEnd AFTER_REMOVAL = new LogEnd(1, 11);
    private static final LogEnd MUCH_LATER = new LogEnd(2, 50);
    private static final Duration UNTIL_IT_ASKS = Duration.ofSeconds(4);

    private final ScriptedGroup group = ScriptedGroup.born();

    @Test
    void aMemberThatWasPlacedOnceStaysRetired() {
        retire(Tie.ONCE);
        group.restartAfterAPowerCut(LATER, Tie.ONCE);

        assertThat(group.statuses()).isEmpty();
    }

    /// Its disk may be from before it was given its second vote.
    @Test
    void oneThatWasPlacedAgainIsCatchingUpUntilItsRemovalIsShownToStand() {
        retire(Tie.ONCE);
        group.restartAfterAPowerCut(LATER, Tie.REPEATED);
        assertThat(group.status().catchingUp()).isTrue();

        confirm(MUCH_LATER);
        group.runFor(UNTIL_IT_ASKS);
        answer(AFTER_REMOVAL);
        assertThat(group.statuses()).as("after a stale answer").hasSize(1);

        answer(MUCH_LATER);
        group.runFor(UNTIL_IT_ASKS);
        assertThat(group.statuses()).isEmpty();
    }

    /// A peer's question can start a member, which then retires, before its node has heard that it is wanted.
    @Test
    void soIsOneThatRetiredBeforeItHeardOfItsFirstPlacement() {
        retire(Tie.NONE);
        group.restartAfterAPowerCut(LATER, Tie.ONCE);

        assertThat(group.statuses()).singleElement().matches(status -> status.catchingUp() && !status.newcomer());
    }

    /// The disk is from before the first removal, and the member that answers has been off since just after it.
    @Test
    void anOldCopyThatIsGivenUpOnAStaleWordDoesNotHideALaterVote() {
        group.tellEntries(1, LogEnd.EMPTY, 1, ValueCodec.EMPTY);
        group.restartAfterAPowerCut(LATER, Tie.REPEATED);
        answer(AFTER_REMOVAL);
        assertThat(group.count(RaftEvent.MEMBERS_RETIRED)).as("set-up").isOne();

        group.runFor(UNTIL_IT_ASKS);
        assertThat(group.statuses()).singleElement().matches(status -> status.catchingUp() && !status.newcomer());
    }

    @Test
    void aMemberIsANewcomerOnlyUntilItHasFirstCaughtUp() {
        retire(Tie.ONCE);
        group.place(2, FOUNDERS, Tie.ARRIVING);
        confirm(new LogEnd(2, 1));
        assertThat(group.status().newcomer()).isTrue();

        group.tellEntries(2, LogEnd.EMPTY, 1, ValueCodec.EMPTY);
        group.runFor(Duration.ofMillis(200));
        assertThat(group.status().catchingUp()).as("set-up").isFalse();
        assertThat(group.status().newcomer()).isFalse();
    }

    /// The process waits a second before it outbids that run.
    @Test
    void aMemberIsNoNewcomerOnceItHasHeardOfALaterRunOfItsNode() {
        retire(Tie.ONCE);
        group.place(2, FOUNDERS, Tie.ARRIVING);
        long run = group.run();
        group.tell(
                1,
                ScriptedGroup.OTHERS_RUN,
                new ControlMessage.FenceExchange(false),
                Fences.NONE.withRun(0, run + (1L << 50)));

        assertThat(group.status().newcomer()).isFalse();
        assertThat(group.run()).as("set-up").isEqualTo(run);
    }

    /// Otherwise the node would never be let go while this member led a quiet group.
    @Test
    void aRemovedNodeIsNoLongerListedAlthoughTheEntryThatRecordedThatWasReplaced() {
        Object removal = Configuration.founding(FOUNDERS).without(4).asChange();
        group.tellEntries(1, LogEnd.EMPTY, 0, removal);
        group.tellEntries(1, new LogEnd(1, 1), 1, ValueCodec.EMPTY, ValueCodec.EMPTY, ValueCodec.EMPTY);
        assertThat(group.status().voters()).contains(4);

        group.tellEntries(2, new LogEnd(1, 1), 2, ValueCodec.EMPTY);
        assertThat(group.status().voters()).doesNotContain(4);
    }

    private void retire(Tie tie) {
        group.tellEntries(1, LogEnd.EMPTY, 1, ValueCodec.EMPTY);
        group.place(1, LATER, tie);
        group.runFor(UNTIL_IT_ASKS);
        answer(AFTER_REMOVAL);
        assertThat(group.statuses()).as("set-up: it has retired").isEmpty();
    }

    private void confirm(LogEnd entry) {
        group.tell(
                1,
                new ControlMessage.Confirmed(
                        group.lastSent(ControlMessage.Ask.class).nonce(), entry));
    }

    /// Node 1 has applied its log, in which the removal is the last change.
    private void answer(LogEnd end) {
        ControlMessage.Ask ask = group.lastSent(ControlMessage.Ask.class);
        group.tell(
                1,
                new ControlMessage.Answer(
                        ask.nonce(), ask.round(), end.term(), end, end, true, LogEnd.EMPTY, REMOVAL, REMOVAL, false));
    }
}
