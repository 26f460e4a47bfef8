package io.landfall.core;

import static io.landfall.core.Rivals.put;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.model.PartState;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.wire.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A collection that needs more than half the hold for every answer delays a transaction, and no more than that.
class SlowRenewalTest {
    private static final Bytes KEY = Bytes.of("lane");

    private final Trio trio = new Trio();

    @ParameterizedTest
    @ValueSource(ints = {600, 5_000})
    void aSuccessorFinishesHoweverSlowlyAPartAnswers(int millis) {
        trio.holdMillis = 1_000;
        trio.heldUp = (_, message) -> Trio.isStep(message, Verb.COMMIT);
        trio.submit("slow", put(KEY, 1), put(KEY, 1));
        trio.loseAll();
        trio.heldUp = (_, _) -> false;
        trio.millisToB = millis;
        trio.shard.elect();
        trio.pass(10L * millis);
        assertThat(requireNonNull(trio.lookUp("slow")).kind()).isEqualTo(TransactionOutcome.Kind.COMMITTED);
    }

    /// COMMIT leaves over 3 s after A renewed the part, and takes nearly the whole hold. A rival waits all along.
    @Test
    void aCommitThatLeavesLateStillHasItsWholeHold() {
        trio.holdMillis = 1_000;
        trio.millisToB = 3_500;
        boolean[] commitLeft = {false};
        trio.heldUp = (to, message) -> to == Trio.A && isFirstCommit(message) && (commitLeft[0] = true);
        trio.submit("slow", put(KEY, 1), put(KEY, 1));
        trio.pass(14_000);
        trio.submit("rival", put(KEY, 2), null);
        for (int waited = 0; !commitLeft[0] && waited < 10_000; waited += 10) {
            trio.pass(10);
        }
        assertThat(commitLeft[0]).isTrue();
        trio.pass(950);
        trio.heldUp = (_, _) -> false;
        trio.pass(4_000);
        assertThat(requireNonNull(trio.lookUp("slow")).kind()).isEqualTo(TransactionOutcome.Kind.COMMITTED);
    }

    /// A window of 2 s, the hold of 1 s, and 250 ms for a repeat.
    @Test
    void aLaterLeaderKeepsTheWiderWindowAndThenFreesTheKeys() {
        Rivals rivals = new Rivals();
        rivals.pend(1, put(KEY, 1));
        rivals.rig.receive(new ToCollection.Step(Verb.RESTAGE, Rivals.ticket(1), 2, 2));
        rivals.rig.reload();
        rivals.rig.receive(new ToCollection.Step(Verb.INQUIRE, Rivals.ticket(1), 1L << 32));
        rivals.pend(2, put(KEY, 2));
        rivals.rig.pass(3_200);
        assertThat(rivals.partState(2)).isEqualTo(PartState.absent());
        rivals.rig.pass(100);
        assertThat(rivals.partState(2)).isEqualTo(PartState.staged());
    }

    private static boolean isFirstCommit(Message message) {
        return message instanceof ToCollection.Step step
                && step.verb() == Verb.COMMIT
                && step.ticket().sequence() == 0;
    }
}
