package io.landfall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Action;
import io.landfall.core.model.CallOrigin;
import io.landfall.core.model.Part;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Hot keys that are asked for more than they can serve, which is about 22 transactions a second.
class HotKeyOverloadTest {
    private static final Bytes HOT = Bytes.of("hot");
    private static final List<Integer> BOTH = List.of(1, 2);
    private static final IntToLongFunction BLIND = _ -> Part.UNCHECKED;
    private static final int PATIENCE_MILLIS = 2_000;
    private static final int DEADLINE_MILLIS = 30_000;

    private final Leaders leaders = new Leaders(2);

    /// Of the bookings that have committed, and of the first reads that were answered, since the last [#offer].
    private final List<Long> waits = new ArrayList<>();

    private final List<Long> readWaits = new ArrayList<>();
    private int timeoutMillis = 5_000;
    private int bookings;
    private int functionRuns;

    @ParameterizedTest
    @ValueSource(ints = {1_000, 5_000, 10_000})
    void plainSubmitsGoOnCommittingAndAreFastAgainAfterASurge(int timeout) {
        timeoutMillis = timeout;
        offer(80, 20, Booking::submit);
        offer(80, 20, Booking::submit);
        assertThat(waits.size()).isGreaterThan(19 * 20);
        offer(14, 5 + timeout / 1000, Booking::submit);
        offer(14, 10, Booking::submit);
        assertThat(median(waits)).isLessThan(500);
    }

    @Test
    void retriedBookingsGoOnCommittingAndAreFastAgainAfterASurge() {
        offer(13, 15, Booking::transact);
        offer(80, 10, Booking::transact);
        offer(80, 20, Booking::transact);
        assertThat(waits.size()).isGreaterThan(17 * 20);
        offer(13, 15, Booking::transact);
        offer(13, 10, Booking::transact);
        assertThat(median(waits)).isLessThan(1_000);
    }

    /// A few are wounded at the start, because they reach the two collections in different orders.
    @Test
    void aBurstThatFitsWithinItsTimeoutIsNotRefused() {
        List<TransactionOutcome> outcomes = new ArrayList<>();
        for (int i = 0; i < 90; i++) {
            new Booking().send(BOTH, BLIND, false, outcomes::add);
        }
        leaders.pass(6_000);
        assertThat(outcomes).hasSize(90).noneMatch(HotKeyOverloadTest::isSaturated);
        assertThat(waits.size()).isGreaterThan(85);
    }

    @Test
    void aBookingIsNotRefusedForABurstAheadOfItThatTimesOut() {
        for (int i = 0; i < 400; i++) {
            new Booking().submit();
        }
        leaders.pass(4_900);
        Booking late = new Booking();
        List<TransactionOutcome> outcomes = new ArrayList<>();
        late.send(BOTH, BLIND, false, outcomes::add);
        leaders.pass(6_000);
        assertThat(outcomes)
                .singleElement()
                .extracting(TransactionOutcome::kind)
                .isEqualTo(TransactionOutcome.Kind.COMMITTED);
    }

    @Test
    void aLossOnASaturatedKeyIsBusyAndNamesTheKey() {
        List<TransactionOutcome> outcomes = new ArrayList<>();
        offer(80, 10, booking -> booking.send(BOTH, BLIND, false, outcomes::add));
        assertThat(outcomes)
                .filteredOn(HotKeyOverloadTest::isSaturated)
                .isNotEmpty()
                .allSatisfy(loss -> {
                    assertThat(loss.reason()).isEqualTo(Reason.BUSY);
                    assertThat(loss.parts())
                            .extracting(TransactionOutcome.Share::partState)
                            .contains(new PartState.Refused(Reason.SATURATED, HOT));
                });
    }

    /// A slow function loses its first turn, and its retry goes to the head of the line.
    @ParameterizedTest
    @ValueSource(ints = {57, 110, 180})
    void aLineOfReadersDrainsInAboutTwoSecondsHoweverUnevenTheirTurnsAre(int slowMillis) {
        Consumer<Booking> increment = booking -> booking.increment(slowMillis == 57 ? 57 : 5, slowMillis);
        offer(50, 20, increment);
        offer(50, 40, increment);
        assertThat(median(readWaits)).isBetween(1_500L, 2_400L);
    }

    @Test
    void aReaderOfTwoKeysGetsThroughBesideBlindWritersOfBoth() {
        for (int writer = 0; writer < 30; writer++) {
            keepWriting();
        }
        leaders.pass(5_000);
        List<Booking> readers = new ArrayList<>();
        for (int i = 0; i < 6; i++) {
            readers.add(new Booking());
            readers.getLast().incrementBoth();
            leaders.pass(10_000);
        }
        assertThat(readers.stream().map(reader -> reader.tookMillis)).allMatch(millis -> millis < 10_000);
    }

    @ParameterizedTest
    @CsvSource({"500, true", "500, false", "3000, true", "3000, false", "8000, true"})
    void aFunctionThatIsSlowerThanATurnGetsThroughBesideBlindWriters(int millis, boolean dated) {
        for (int writer = 0; writer < 5; writer++) {
            keepWriting();
        }
        leaders.pass(1_000);
        Booking reader = new Booking();
        reader.dated = dated;
        reader.increment(millis, millis);
        leaders.pass(DEADLINE_MILLIS + 5_000);
        assertThat(functionRuns).isPositive();
        assertThat(reader.tookMillis).isLessThan(3 * millis + 1_500);
    }

    /// Expected to fail: see "Readers that queue at their keys" in the known issues.
    @Test
    void aFunctionThatIsSlowerThanTheLongestTurnGetsThroughBesideBlindWriters() {
        for (int writer = 0; writer < 5; writer++) {
            keepWriting();
        }
        leaders.pass(1_000);
        Booking reader = new Booking();
        reader.increment(12_000, 12_000);
        leaders.pass(2 * DEADLINE_MILLIS);
        assertThat(functionRuns).isGreaterThan(2);
        assertThatThrownBy(() -> assertThat(reader.tookMillis).isLessThan(2 * DEADLINE_MILLIS))
                .isInstanceOf(AssertionError.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {57, 110, 180, 500})
    void noReaderWaitsMuchOverTwoSecondsFromTheStartOfAnOverload(int slowMillis) {
        offer(50, 60, booking -> booking.increment(slowMillis == 57 ? 57 : 5, slowMillis));
        assertThat(Collections.max(readWaits)).isLessThan(2_100 + slowMillis);
    }

    /// Expected to fail: see "Readers that queue at their keys" in the known issues.
    @Test
    void noReaderOfABurstWaitsMuchOverTwoSeconds() {
        for (int i = 0; i < 100; i++) {
            leaders.after(i * 0.1, () -> new Booking().increment(57, 57));
        }
        leaders.pass(DEADLINE_MILLIS);
        assertThat(readWaits).isNotEmpty();
        assertThatThrownBy(() -> assertThat(Collections.max(readWaits)).isLessThan(2_500))
                .isInstanceOf(AssertionError.class);
    }

    /// Expected to fail, as the last. These readers all have one age, so none counts as ahead of another.
    @Test
    void noReaderOfASimultaneousBurstWaitsMuchOverTwoSeconds() {
        for (int i = 0; i < 100; i++) {
            new Booking().increment(57, 57);
        }
        leaders.pass(DEADLINE_MILLIS);
        assertThat(readWaits).isNotEmpty();
        assertThatThrownBy(() -> assertThat(Collections.max(readWaits)).isLessThan(2_500))
                .isInstanceOf(AssertionError.class);
    }

    private void keepWriting() {
        Booking booking = new Booking();
        booking.ended = this::keepWriting;
        booking.transact();
    }

    private void offer(int perSecond, int seconds, Consumer<Booking> how) {
        waits.clear();
        readWaits.clear();
        for (double at = 0; at < seconds; at += leaders.random.nextExponential() / perSecond) {
            leaders.after(at * 1000, () -> how.accept(new Booking()));
        }
        leaders.pass(seconds * 1000L);
    }

    private static long median(List<Long> values) {
        return values.stream().sorted().toList().get(values.size() / 2);
    }

    private static boolean isSaturated(TransactionOutcome loss) {
        return loss.parts().stream()
                .anyMatch(part ->
                        part.partState() instanceof PartState.Refused refused && refused.reason() == Reason.SATURATED);
    }

    /// It retries as `transact` does when there is no waiting room.
    private final class Booking {
        private final Bytes name = Bytes.of("b" + bookings++);
        private final long beganMillis = leaders.millis();
        private final long sinceMicros = leaders.wallMicros();
        private int attempt = 1;

        /// If not, each of its calls is dated when it is sent, as a gateway does.
        private boolean dated = true;

        private long tookMillis = Long.MAX_VALUE;
        private Runnable ended = () -> {};

        void submit() {
            send(BOTH, BLIND, false, _ -> {});
        }

        void transact() {
            send(BOTH, BLIND, true, outcome -> retry(outcome, this::transact));
        }

        void increment(int fastMillis, int slowMillis) {
            read(1, revision -> {
                if (attempt == 1) {
                    readWaits.add(ageMillis());
                }
                Consumer<TransactionOutcome> next = outcome -> retry(outcome, () -> increment(fastMillis, slowMillis));
                leaders.after(
                        functionRuns++ % 2 == 0 ? fastMillis : slowMillis,
                        () -> send(List.of(1), _ -> revision, true, next));
            });
        }

        void incrementBoth() {
            read(
                    1,
                    first -> read(
                            2,
                            second -> send(
                                    BOTH,
                                    collection -> collection == 1 ? first : second,
                                    true,
                                    outcome -> retry(outcome, this::incrementBoth))));
        }

        private void read(int collection, LongConsumer revision) {
            var read = new ToCollection.Read(List.of(HOT), attempt <= 2);
            leaders.call(collection, new ToCollection.TakeTurn(read, name, since(), false, PATIENCE_MILLIS), answer -> {
                if (answer instanceof ToGateway.KeyStates found) {
                    revision.accept(found.states().getFirst().revision());
                }
            });
        }

        private void retry(TransactionOutcome outcome, Runnable again) {
            if (!outcome.landed() && ageMillis() < (isSaturated(outcome) ? PATIENCE_MILLIS : DEADLINE_MILLIS)) {
                leaders.after(attempt == 1 ? 0 : leaders.random.nextDouble(1 << Math.min(2 * attempt, 10)), again);
                attempt++;
            } else {
                ended.run();
            }
        }

        private void send(
                List<Integer> collections,
                IntToLongFunction checked,
                boolean retried,
                Consumer<TransactionOutcome> next) {
            List<byte[]> bodies = new ArrayList<>();
            for (int collection : collections) {
                Encoder body = new Encoder();
                var touch = new Part.Touch(HOT, checked.applyAsLong(collection), new Action.Put(new Value.Int(1)));
                new Part(Part.UNCHECKED, List.of(touch)).write(body);
                bodies.add(body.toArray());
            }
            TransactionHeader header = new TransactionHeader(new TransactionId(name, attempt), 1, since(), 10_000);
            var submit =
                    new ToLedger.Submit(header, collections, bodies, timeoutMillis, 60_000, CallOrigin.NONE, retried);
            leaders.call(Leaders.LEDGER, submit, answer -> {
                TransactionOutcome outcome = ((ToGateway.OutcomeReply) answer).outcome();
                if (outcome.landed()) {
                    tookMillis = ageMillis();
                    waits.add(tookMillis);
                }
                next.accept(outcome);
            });
        }

        private long since() {
            return dated ? sinceMicros : leaders.wallMicros();
        }

        private long ageMillis() {
            return leaders.millis() - beganMillis;
        }
    }
}
