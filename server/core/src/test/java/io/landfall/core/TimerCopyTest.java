package io.landfall.core;

import static io.landfall.core.Rivals.put;
import static io.landfall.core.runtime.GroupRows.Table.KEYS;
import static io.landfall.core.runtime.GroupRows.Table.STATE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.Action;
import io.landfall.core.model.DatedTimer;
import io.landfall.core.model.Part;
import io.landfall.core.model.Timer;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// A key's row has a copy of its timer.
class TimerCopyTest {
    private static final Bytes HOLD = Bytes.of("hold");
    private static final Bytes PLAIN = Bytes.of("lane");
    private static final Timer TIMER = new Timer(900_000, List.of(new Timer.Add(20, PLAIN, 2)));

    private final Rivals rivals = new Rivals();
    private final Rig rig = rivals.rig;

    @BeforeEach
    void putBothWithOneValue() {
        rivals.pend(
                1,
                put(HOLD, 2),
                put(PLAIN, 2),
                new Part.Touch(Timer.row(0, HOLD), Part.UNCHECKED, new Action.Put(TIMER.toValue())));
        rivals.step(Verb.COMMIT, 1);
        rig.pass(3_000);
    }

    @Test
    void aKeyTakesOneLookupWhetherItExpiresOrNot() {
        rig.reload();
        long before = rig.lookUps;

        assertThat(expiryOf(PLAIN)).isNull();
        assertThat(rig.lookUps - before).isOne();
        assertThat(requireNonNull(expiryOf(HOLD)).timer()).isEqualTo(TIMER);
        assertThat(rig.lookUps - before).isEqualTo(2);
    }

    @Test
    void noReadSeesARowOfAnEarlierBuildBeforeItHasItsCopy() {
        DatedTimer expected = expiryOf(HOLD);
        byte[] plainRow = requireNonNull(rig.get(KEYS, PLAIN.array()));
        byte[] clockKey = Bytes.of("timer clock").array();
        byte[] clock = requireNonNull(rig.get(STATE, clockKey));
        rig.put(KEYS, HOLD.array(), plainRow);
        rig.put(STATE, clockKey, Arrays.copyOf(clock, clock.length - 1));
        IntStream.range(0, 2_500).forEach(this::putCancelledTimer);
        rig.slowRewrites(200);

        rig.reload();

        assertThat(expiryOf(HOLD)).isNotNull().isEqualTo(expected);
        assertThat(rig.get(KEYS, PLAIN.array())).isEqualTo(plainRow);
    }

    /// It comes before the hold's, and its key has another revision.
    private void putCancelledTimer(int number) {
        Encoder row = new Encoder();
        byte[] plainRow = requireNonNull(rig.get(KEYS, PLAIN.array()));
        Encoder value = new Encoder();
        new Value.Int(2).write(value);
        TIMER.toValue().write(row.number(2 * 7).raw(plainRow, 1, plainRow.length - 1 - value.size()));
        rig.put(KEYS, Timer.row(800_000L + number, PLAIN).array(), row);
    }

    private @Nullable DatedTimer expiryOf(Bytes key) {
        rig.answers.clear();
        rig.receive(new ToCollection.Read(List.of(key)));
        rig.pass(2_000);
        return ((ToGateway.KeyStates) rig.answers.getLast()).states().getFirst().expiry();
    }
}
