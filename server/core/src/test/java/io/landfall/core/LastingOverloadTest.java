package io.landfall.core;

import static io.landfall.core.HotKeyCaller.Style.QUEUED;
import static io.landfall.core.HotKeyCaller.Style.SUBMIT;
import static io.landfall.core.HotKeyCaller.Style.TRANSACT;
import static io.landfall.core.HotKeyCaller.Style.UNDATED;
import static io.landfall.core.HotKeyCaller.Use.ADD;
import static io.landfall.core.HotKeyCaller.Use.CHECK;
import static io.landfall.core.HotKeyCaller.Use.PUT;
import static io.landfall.core.HotKeyCaller.Use.READ_AND_PUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.core.HotKeyCaller.End;
import io.landfall.core.HotKeyCaller.Kind;
import io.landfall.core.HotKeyCaller.Style;
import io.landfall.core.HotKeyCaller.Use;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/// Mixes of readers, blind writers and adds on a hot key in each of two collections, in simulated time. The keys serve
/// about 22 exclusive transactions a second.
class LastingOverloadTest {
    private static final List<Kind> READERS = List.of(
            kind(TRANSACT, READ_AND_PUT, 1),
            kind(TRANSACT, READ_AND_PUT, 1, 2),
            kind(TRANSACT, READ_AND_PUT, 2, 1),
            kind(TRANSACT, CHECK, 1, 2),
            kind(QUEUED, READ_AND_PUT, 1),
            kind(QUEUED, READ_AND_PUT, 1, 2),
            kind(QUEUED, READ_AND_PUT, 2, 1),
            kind(QUEUED, CHECK, 1, 2),
            kind(UNDATED, READ_AND_PUT, 1),
            kind(UNDATED, READ_AND_PUT, 1, 2),
            kind(UNDATED, READ_AND_PUT, 2, 1));
    private static final List<Kind> WRITERS = List.of(
            kind(SUBMIT, PUT, 1),
            kind(SUBMIT, PUT, 1, 2),
            kind(SUBMIT, ADD, 1, 2),
            kind(TRANSACT, PUT, 1, 2),
            kind(TRANSACT, ADD, 1, 2),
            kind(QUEUED, PUT, 1, 2),
            kind(QUEUED, ADD, 1, 2),
            kind(UNDATED, PUT, 1, 2));
    private static final List<Kind> SLOW_READERS = List.of(
            new Kind(TRANSACT, READ_AND_PUT, List.of(1), 3_000),
            new Kind(TRANSACT, READ_AND_PUT, List.of(1, 2), 500),
            new Kind(QUEUED, READ_AND_PUT, List.of(1), 3_000),
            new Kind(QUEUED, READ_AND_PUT, List.of(1, 2), 500),
            new Kind(UNDATED, READ_AND_PUT, List.of(1, 2), 500));

    private final Leaders leaders = new Leaders(2);
    private final List<HotKeyCaller> calls = new ArrayList<>();

    static List<List<Kind>> mixes() {
        return allMixes().stream().filter(mix -> !isCrossing(mix)).toList();
    }

    static List<List<Kind>> crossings() {
        return allMixes().stream().filter(LastingOverloadTest::isCrossing).toList();
    }

    private static boolean isCrossing(List<Kind> mix) {
        return mix.stream().allMatch(kind -> kind.use() == READ_AND_PUT)
                && mix.stream().map(Kind::collections).toList().containsAll(List.of(List.of(1, 2), List.of(2, 1)));
    }

    /// Each kind alone, each pair, and all together.
    private static List<List<Kind>> allMixes() {
        List<Kind> all = new ArrayList<>(READERS);
        all.addAll(WRITERS);
        List<List<Kind>> mixes = new ArrayList<>(List.of(all));
        for (int i = 0; i < all.size(); i++) {
            for (int j = i; j < all.size(); j++) {
                mixes.add(List.of(all.get(i), all.get(j)));
            }
        }
        return mixes;
    }

    static List<List<Kind>> readersBesideWriters() {
        List<Kind> readers = new ArrayList<>(READERS);
        readers.addAll(SLOW_READERS);
        return readers.stream()
                .flatMap(reader -> WRITERS.stream().map(writer -> List.of(reader, writer)))
                .toList();
    }

    static List<Kind> slowReaders() {
        return SLOW_READERS.stream().filter(kind -> kind.style() != UNDATED).toList();
    }

    @ParameterizedTest
    @MethodSource("mixes")
    void commitsGoOnNobodyStarvesAndTheOverloadEnds(List<Kind> mix) {
        assertThatASurgeStarvesNobodyAndEnds(mix);
        assertThat(fewestCommitsInTenSecondsOfTheSurge()).isGreaterThan(40);
    }

    /// In the waiting room they get four fifths of what one key serves. See "Readers that queue at their keys" in
    /// the known issues for the others. The limit of all other mixes is expected to fail if no caller gives an age,
    /// and if those who give one queue beside those who use the room.
    @ParameterizedTest
    @MethodSource("crossings")
    void readersThatCrossCommitNearTheCeiling(List<Kind> mix) {
        assertThatASurgeStarvesNobodyAndEnds(mix);
        long fewest = fewestCommitsInTenSecondsOfTheSurge();

        assertThat(fewest).isGreaterThan(10);
        List<Style> styles = mix.stream().map(Kind::style).toList();
        if (styles.equals(List.of(UNDATED, UNDATED)) || styles.equals(List.of(TRANSACT, QUEUED))) {
            assertThatThrownBy(() -> assertThat(fewest).isGreaterThan(40)).isInstanceOf(AssertionError.class);
        } else {
            assertThat(fewest).isGreaterThan(40);
        }
        if (mix.stream().allMatch(kind -> kind.style() == TRANSACT)) {
            assertThat(fewest).isGreaterThan(176);
        } else if (mix.stream().noneMatch(kind -> kind.style() == TRANSACT)) {
            assertThatThrownBy(() -> assertThat(fewest).isGreaterThan(110)).isInstanceOf(AssertionError.class);
        }
    }

    private long fewestCommitsInTenSecondsOfTheSurge() {
        return IntStream.of(10, 20, 30, 40)
                .mapToLong(second -> commitsBetween(second, second + 10))
                .min()
                .orElseThrow();
    }

    private void assertThatASurgeStarvesNobodyAndEnds(List<Kind> mix) {
        offer(mix, 3, 10);
        offer(mix, 80, 40);
        offer(mix, 2, 15);
        long calmMillis = leaders.millis();
        offer(mix, 2, 10);
        leaders.pass(HotKeyCaller.DEADLINE_MILLIS);

        assertThatNobodyStarved();
        assertThat(calls.stream().filter(call -> call.beganMillis >= calmMillis))
                .isNotEmpty()
                .allMatch(call -> call.end != End.SATURATED && call.tookMillis() < 5_000);
    }

    @ParameterizedTest
    @EnumSource(names = {"TRANSACT", "QUEUED"})
    void aBurstOfReadersThatHasBeenLetInAllGetsThrough(Style style) {
        for (int i = 0; i < 40; i++) {
            start(kind(style, READ_AND_PUT, 1 + i % 2, 2 - i % 2));
            leaders.pass(1);
        }
        leaders.pass(HotKeyCaller.DEADLINE_MILLIS);

        assertThat(calls).extracting(call -> call.end).containsOnly(End.COMMITTED);
    }

    /// The writers alone take half of the keys' time.
    @ParameterizedTest
    @MethodSource("readersBesideWriters")
    void aReaderGetsThroughBesideWritersThatNeverPause(List<Kind> readerAndWriter) {
        Kind reader = readerAndWriter.getFirst();
        offer(readerAndWriter.subList(1, 2), 11, 10);
        for (int i = 0; i < 5; i++) {
            start(reader);
            offer(readerAndWriter.subList(1, 2), 11, 30);
        }

        assertThat(calls.stream().filter(call -> call.kind.equals(reader)))
                .extracting(call -> call.end)
                .containsOnly(End.COMMITTED);
    }

    @ParameterizedTest
    @MethodSource("slowReaders")
    void slowFunctionsGoOnCommittingAndTheirExcessIsRefused(Kind slow) {
        offer(List.of(slow), 10, 90);
        leaders.pass(HotKeyCaller.DEADLINE_MILLIS);

        assertThat(commitsBetween(30, 90) * slow.workMillis()).isGreaterThan(30_000);
        assertThatNobodyStarved();
    }

    @ParameterizedTest
    @CsvSource({"TRANSACT, 3000", "TRANSACT, 5000", "QUEUED, 3000", "QUEUED, 5000"})
    void neitherOfTwoSlowFunctionsIsRefused(Style style, int workMillis) {
        Kind slow = new Kind(style, READ_AND_PUT, List.of(1), workMillis);
        leaders.after(1_000, () -> start(slow));
        leaders.after(1_500, () -> start(slow));
        offer(List.of(kind(SUBMIT, ADD, 1)), 5, 35);

        assertThat(calls.stream().filter(call -> call.kind.equals(slow)))
                .extracting(call -> call.end)
                .containsExactly(End.COMMITTED, End.COMMITTED);
    }

    /// The last assertion is expected to fail, as part of the same known issue.
    /// It asks for two thirds of the keys' time.
    @Test
    void slowFunctionsThatGiveNoAgeCommitNearTheCeiling() {
        Kind slow = SLOW_READERS.getLast();
        offer(List.of(slow), 10, 90);
        leaders.pass(HotKeyCaller.DEADLINE_MILLIS);

        long usedMillis = commitsBetween(30, 90) * slow.workMillis();
        assertThat(usedMillis).isGreaterThan(20_000);
        assertThatNobodyStarved();
        assertThatThrownBy(() -> assertThat(usedMillis).isGreaterThan(40_000)).isInstanceOf(AssertionError.class);
    }

    /// A call may be refused, or lost if it is not retried. But none keeps trying until its deadline.
    private void assertThatNobodyStarved() {
        assertThat(calls.stream().filter(call -> call.end == End.OPEN || call.end == End.TIMED_OUT))
                .extracting(call -> call.kind)
                .isEmpty();
    }

    private long commitsBetween(int fromSecond, int toSecond) {
        return calls.stream()
                .filter(call -> call.end == End.COMMITTED)
                .filter(call -> call.endedMillis >= fromSecond * 1000L && call.endedMillis < toSecond * 1000L)
                .count();
    }

    private void offer(List<Kind> mix, int perSecond, int seconds) {
        for (double at = 0; at < seconds; at += leaders.random.nextExponential() / perSecond) {
            Kind kind = mix.get(leaders.random.nextInt(mix.size()));
            leaders.after(at * 1000, () -> start(kind));
        }
        leaders.pass(seconds * 1000L);
    }

    private void start(Kind kind) {
        calls.add(new HotKeyCaller(leaders, kind, calls.size()));
        calls.getLast().run();
    }

    private static Kind kind(Style style, Use use, Integer... collections) {
        return new Kind(style, use, List.of(collections), 0);
    }
}
