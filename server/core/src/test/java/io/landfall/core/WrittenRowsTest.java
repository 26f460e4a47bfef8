package io.landfall.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.model.Action;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.Part;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A key's latest row may be an object, a record that waits for its save, a cached copy, or only in the store.
class WrittenRowsTest {
    private static final Bytes KEY = Bytes.of("lane");

    private final Rivals rivals = new Rivals();
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @CsvSource({"5, 0", "5, 400", "3000, 0", "3000, 400"})
    void aLeaderSeesTheLatestWriteWhereverThatIs(int keys, int saveMillis) {
        rivals.rig.slowWrites(saveMillis);
        Map<Bytes, KeyState> expected = new HashMap<>();
        for (int number = 1; number <= 6_000; number++) {
            Bytes key = Bytes.of("k" + random.nextInt(keys));
            Value value = anyValue();
            long revision = expected.getOrDefault(key, KeyState.ABSENT).revision();
            rivals.rig.receiveNow(
                    rivals.pendOf(number, Rivals.TIMEOUT_MILLIS, new Part.Touch(key, revision, new Action.Put(value))));
            rivals.rig.receiveNow(new ToCollection.Step(Verb.COMMIT, Rivals.ticket(number), 2));
            expected.put(
                    key,
                    value instanceof Value.Absent
                            ? KeyState.ABSENT
                            : new KeyState(number, Bytes.of("t" + number), value));
            rivals.rig.pass(random.nextInt(200) == 0 ? 1_000 : random.nextInt(3));

            Bytes other = Bytes.of("k" + random.nextInt(keys));
            rivals.rig.answers.clear();
            rivals.rig.receiveNow(new ToCollection.Read(List.of(other)));
            assertThat(rivals.reads()).containsExactly(expected.getOrDefault(other, KeyState.ABSENT));
        }
    }

    @Test
    void aTentativeReadOfARecordWaitsUntilItsWriteHasCommitted() {
        rivals.pend(1, Rivals.put(KEY, 1));
        rivals.rig.majority(false);
        rivals.step(Verb.COMMIT, 1);
        rivals.rig.pass(1_000);
        rivals.rig.receive(new ToCollection.Read(List.of(KEY), true));
        assertThat(rivals.reads()).isEmpty();

        rivals.rig.majority(true);
        assertThat(rivals.reads()).extracting(KeyState::revision).containsExactly(1L);
    }

    @Test
    void aNewCounterStaysCachedThroughAFloodOfInserts() {
        for (int number = 1; number <= 3_000; number++) {
            Action order = new Action.Put(new Value.Binary(new Bytes(new byte[200])));
            Part.Touch touch = number == 1 ? Rivals.put(KEY, 7) : new Part.Touch(Bytes.of("order/" + number), 0, order);
            rivals.rig.receiveNow(rivals.pendOf(number, Rivals.TIMEOUT_MILLIS, touch));
            rivals.step(Verb.COMMIT, number);
        }

        assertThat(rivals.read(KEY).value()).isEqualTo(new Value.Int(7));
        assertThat(rivals.rig.lookedUpBytes).isZero();
        assertThat(rivals.read(Bytes.of("order/2")).revision()).isEqualTo(2);
        assertThat(rivals.rig.lookedUpBytes).isPositive();
    }

    /// Some are just too long, or just short enough, for a leader to load them whole.
    private Value anyValue() {
        return switch (random.nextInt(8)) {
            case 0 -> Value.absent();
            case 1 -> new Value.Binary(new Bytes(new byte[random.nextInt(460, 530)]));
            case 2 -> new Value.Binary(new Bytes(new byte[random.nextInt(3_000)]));
            default -> new Value.Int(random.nextInt());
        };
    }
}
