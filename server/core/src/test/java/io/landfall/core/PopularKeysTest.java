package io.landfall.core;

import static io.landfall.core.HotKeyCaller.Style.TRANSACT;
import static io.landfall.core.HotKeyCaller.Use.READ_AND_PUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.HotKeyCaller.End;
import io.landfall.core.HotKeyCaller.Kind;
import io.landfall.core.HotKeyCaller.Use;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Each booking uses one of ten keys in each of three collections, in simulated time. One key alone serves about 22
/// a second.
class PopularKeysTest {
    private final Leaders leaders = new Leaders(3);
    private final List<HotKeyCaller> calls = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"PUT, false, 40", "READ_AND_PUT, false, 20", "READ_AND_PUT, true, 20"})
    void nearlyAllCommit(Use use, boolean inAnyOrder, int perSecond) {
        assertThat(shareCommitted(use, inAnyOrder, perSecond)).isGreaterThan(0.99);
    }

    @ParameterizedTest
    @CsvSource({"false, 60", "true, 40"})
    void soDoReadersAtAHigherRate(boolean inAnyOrder, int perSecond) {
        assertThat(shareCommitted(READ_AND_PUT, inAnyOrder, perSecond)).isGreaterThan(0.99);
        assertThat(calls).extracting(call -> call.end).isSubsetOf(End.COMMITTED, End.SATURATED);
    }

    /// @param uses each booking has one of these
    @ParameterizedTest
    @CsvSource({
        "READ_AND_PUT, 200",
        "READ_AND_PUT, 1000",
        "PUT, 300",
        "PUT ADD CHECK, 300",
        "READ_AND_PUT PUT ADD CHECK, 200",
        "READ_AND_PUT PUT ADD CHECK, 600"
    })
    void anyOverloadIsServedAtFiveTimesTheRateOfOneKeyAndTheRestIsRefused(String uses, int perSecond) {
        List<Use> drawn = Stream.of(uses.split(" ")).map(Use::valueOf).toList();
        for (double at = 0; at < 30; at += leaders.random.nextExponential() / perSecond) {
            Use use = drawn.get(leaders.random.nextInt(drawn.size()));
            leaders.after(at * 1000, () -> book(use, true));
        }
        leaders.pass(30_000 + HotKeyCaller.DEADLINE_MILLIS);

        assertThat(calls).extracting(call -> call.end).containsOnly(End.COMMITTED, End.SATURATED);
        assertThat(calls.stream()
                        .filter(call -> call.end == End.COMMITTED)
                        .filter(call -> call.endedMillis >= 10_000 && call.endedMillis < 30_000)
                        .count())
                .isGreaterThan(5 * 22 * 20);
    }

    private double shareCommitted(Use use, boolean inAnyOrder, int perSecond) {
        for (double at = 0; at < 40; at += leaders.random.nextExponential() / perSecond) {
            leaders.after(at * 1000, () -> book(use, inAnyOrder));
        }
        leaders.pass(40_000 + HotKeyCaller.DEADLINE_MILLIS);
        return (double) calls.stream().filter(call -> call.end == End.COMMITTED).count() / calls.size();
    }

    private void book(Use use, boolean inAnyOrder) {
        List<Integer> collections = new ArrayList<>(List.of(1, 2, 3));
        if (inAnyOrder) {
            Collections.shuffle(collections, leaders.random);
        }
        List<Bytes> keys = collections.stream()
                .map(_ -> Bytes.of("k" + leaders.random.nextInt(10)))
                .toList();
        calls.add(new HotKeyCaller(leaders, new Kind(TRANSACT, use, collections, 0), calls.size(), keys));
        calls.getLast().run();
    }
}
