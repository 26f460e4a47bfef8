package io.landfall.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.model.Action;
import io.landfall.core.model.Part;
import io.landfall.core.model.PartState;
import io.landfall.core.wire.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// An add that waits keeps its room from younger adds, and nothing else.
class WaitingAddsTest {
    private static final Bytes BALANCE = Bytes.of("balance");
    private static final Bytes OTHER = Bytes.of("other");

    private final Rivals rivals = new Rivals();

    /// With a sign of -1 all is mirrored, and the bounds are maximums.
    @ParameterizedTest
    @CsvSource({"1, -1", "1, 1", "-1, -1", "-1, 1"})
    void youngerBoundedAddsDoNotStarveAnAddThatWouldPassTheirBound(int sign, int delta) {
        open(sign * 1_000);
        rivals.pend(3, bounded(sign, -1));
        rivals.pend(2, unbounded(sign * -5_000));
        rivals.pend(4, bounded(sign, delta));
        rivals.step(Verb.COMMIT, 3);

        assertThat(rivals.partState(2)).isEqualTo(PartState.staged());
    }

    @Test
    void aCreditPassesADebitThatWaitsAndMakesItsRoom() {
        open(10);
        rivals.pend(3, bounded(1, -6));
        rivals.pend(2, bounded(1, -6));
        rivals.pend(4, unbounded(2));
        rivals.step(Verb.COMMIT, 4);

        assertThat(rivals.partState(2)).isEqualTo(PartState.staged());
    }

    @Test
    void anAddThatWaitsForAnotherKeyKeepsOnlyItsOwnRoom() {
        open(10);
        rivals.pend(2, Rivals.put(OTHER, 1));
        rivals.pend(3, bounded(1, -6), Rivals.put(OTHER, 2));
        rivals.pend(4, bounded(1, -4));
        rivals.pend(5, bounded(1, -1));
        rivals.step(Verb.COMMIT, 2);

        assertThat(rivals.partState(3)).isEqualTo(PartState.staged());
        assertThat(rivals.partState(4)).isEqualTo(PartState.staged());
        assertThat(rivals.partState(5)).isEqualTo(PartState.absent());
    }

    private void open(long balance) {
        rivals.pend(1, Rivals.put(BALANCE, balance));
        rivals.step(Verb.COMMIT, 1);
    }

    private static Part.Touch bounded(int sign, long delta) {
        var add = sign > 0 ? new Action.Add(delta, 0, Long.MAX_VALUE) : new Action.Add(-delta, Long.MIN_VALUE, 0);
        return new Part.Touch(BALANCE, Part.UNCHECKED, add);
    }

    private static Part.Touch unbounded(long delta) {
        return new Part.Touch(BALANCE, Part.UNCHECKED, new Action.Add(delta, Long.MIN_VALUE, Long.MAX_VALUE));
    }
}
