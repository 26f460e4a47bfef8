package io.landfall.core;

import static io.landfall.core.HotKeyCaller.HOT;
import static io.landfall.core.HotKeyCaller.Style.SUBMIT;
import static io.landfall.core.HotKeyCaller.Style.TRANSACT;
import static io.landfall.core.HotKeyCaller.Style.UNDATED;
import static io.landfall.core.HotKeyCaller.Use.CHECK;
import static io.landfall.core.HotKeyCaller.Use.PUT;
import static io.landfall.core.HotKeyCaller.Use.READ_AND_PUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.core.HotKeyCaller.End;
import io.landfall.core.HotKeyCaller.Kind;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Action;
import io.landfall.core.model.CallOrigin;
import io.landfall.core.model.Part;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/// Honest calls beside a caller that keeps reading a hot key under new names, claims to be the oldest, and never
/// submits.
class UnusedTurnsTest {
    enum Liar {
        PLAIN,
        READS_ANOTHER_KEY_FIRST,
        READS_AGAIN,
        SHARES,
        RELEASES,
        FILLS_THE_LINE
    }

    private final Leaders leaders = new Leaders(2);
    private int names;

    static Stream<Arguments> liarsAndCallers() {
        return Stream.of(Liar.values())
                .flatMap(liar -> Stream.of(
                                new Kind(TRANSACT, READ_AND_PUT, List.of(1), 0),
                                new Kind(TRANSACT, READ_AND_PUT, List.of(2, 1), 0),
                                new Kind(TRANSACT, READ_AND_PUT, List.of(1, 2), 500),
                                new Kind(UNDATED, READ_AND_PUT, List.of(1, 2), 0),
                                new Kind(TRANSACT, PUT, List.of(1, 2), 0))
                        .map(kind -> Arguments.of(liar, kind)));
    }

    /// Checkers are staged all the while, which must not be taken for the writers' progress.
    @ParameterizedTest
    @MethodSource("liarsAndCallers")
    void everyHonestCallCommitsPromptly(Liar liar, Kind honest) {
        begin(liar);
        offer(new Kind(SUBMIT, CHECK, List.of(1), 0), 700);
        List<HotKeyCaller> calls = offer(honest, 1_900);
        leaders.pass(90_000);

        assertThat(calls).extracting(call -> call.end).containsOnly(End.COMMITTED);
        assertThat(calls).extracting(HotKeyCaller::tookMillis).allMatch(millis -> millis < 3_000);
    }

    @ParameterizedTest
    @EnumSource
    void aSlowFunctionStillGetsItsTurnAgainstBlindWriters(Liar liar) {
        begin(liar);
        offer(new Kind(SUBMIT, PUT, List.of(1), 0), 100);
        List<HotKeyCaller> calls = offer(new Kind(TRANSACT, READ_AND_PUT, List.of(1), 500), 7_000);
        leaders.pass(90_000);

        assertThat(calls).extracting(call -> call.end).containsOnly(End.COMMITTED);
        assertThat(calls).extracting(HotKeyCaller::tookMillis).allMatch(millis -> millis < 5_000);
    }

    /// The key is asked for 80 calls a second, and serves about 22.
    @ParameterizedTest
    @EnumSource
    void anOverloadedKeyGoesOnServing(Liar liar) {
        begin(liar);
        List<HotKeyCaller> calls = offer(new Kind(TRANSACT, READ_AND_PUT, List.of(1), 0), 12);
        leaders.pass(90_000);

        assertThat(calls).extracting(call -> call.end).containsOnly(End.COMMITTED, End.SATURATED);
        assertThat(calls.stream().filter(call -> call.end == End.COMMITTED).count())
                .isGreaterThan(17 * 60);
    }

    /// See "A caller that lies about its age" among the known issues.
    @Test
    void knownIssueALiarWhoseNamesHaveEachLostAnAttemptStillKeepsTheKey() {
        for (int i = 0; i < 3; i++) {
            loseAndLie();
        }
        List<HotKeyCaller> calls = offer(new Kind(TRANSACT, READ_AND_PUT, List.of(1), 0), 1_900);
        leaders.pass(90_000);

        assertThatThrownBy(() -> assertThat(calls).allMatch(call -> call.end == End.COMMITTED))
                .isInstanceOf(AssertionError.class);
    }

    private void loseAndLie() {
        Bytes name = Bytes.of("forged-" + names++);
        Encoder body = new Encoder();
        new Part(Part.UNCHECKED, List.of(new Part.Touch(name, 1, Action.none()))).write(body);
        var header = new TransactionHeader(new TransactionId(name, 2), 1, 1, 10_000);
        var submit =
                new ToLedger.Submit(header, List.of(1), List.of(body.toArray()), 5_000, 60_000, CallOrigin.NONE, true);
        read(
                name,
                name,
                false,
                () -> leaders.call(Leaders.LEDGER, submit, _ -> read(name, HOT, false, this::loseAndLie)));
    }

    /// For a minute from now.
    private List<HotKeyCaller> offer(Kind kind, int everyMillis) {
        List<HotKeyCaller> calls = new ArrayList<>();
        for (int at = 0; at < 60_000; at += everyMillis) {
            leaders.after(at, () -> {
                calls.add(new HotKeyCaller(leaders, kind, names++));
                calls.getLast().run();
            });
        }
        return calls;
    }

    private void begin(Liar liar) {
        for (int i = 0; i < (liar == Liar.FILLS_THE_LINE ? 30 : 3); i++) {
            lie(liar);
        }
        leaders.pass(6_000);
    }

    private void lie(Liar liar) {
        Bytes name = Bytes.of("forged-" + names++);
        Runnable again = () -> lie(liar);
        switch (liar) {
            case PLAIN, FILLS_THE_LINE -> read(name, HOT, false, again);
            case READS_ANOTHER_KEY_FIRST -> read(name, name, false, () -> read(name, HOT, false, again));
            case READS_AGAIN -> keepReading(name);
            case SHARES -> read(name, HOT, true, again);
            case RELEASES -> {
                var release = new ToCollection.EndTurn(new ToCollection.Read(List.of()), name);
                read(name, HOT, false, () -> leaders.call(1, release, _ -> again.run()));
            }
        }
    }

    private void keepReading(Bytes name) {
        read(name, HOT, false, () -> keepReading(name));
    }

    private void read(Bytes name, Bytes key, boolean shared, Runnable next) {
        var read = new ToCollection.Read(List.of(key));
        leaders.call(1, new ToCollection.TakeTurn(read, name, 1, false, 60_000, shared), _ -> next.run());
    }
}
