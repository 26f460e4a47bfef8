package io.landfall.core;

import static io.landfall.core.HotKeyCaller.Style.TRANSACT;
import static io.landfall.core.HotKeyCaller.Use.READ_AND_PUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.core.HotKeyCaller.End;
import io.landfall.core.HotKeyCaller.Kind;
import io.landfall.core.HotKeyCaller.Use;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Each booking uses one of ten keys in each of three collections, in simulated time. No key is asked for more than 6
/// bookings a second, and each could serve about 22.
class PopularKeysTest {
    private final Leaders leaders = new Leaders(3);
    private final List<HotKeyCaller> calls = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"PUT, false, 40", "READ_AND_PUT, false, 20", "READ_AND_PUT, true, 20"})
    void nearlyAllCommit(Use use, boolean inAnyOrder, int perSecond) {
        assertThat(shareCommitted(use, inAnyOrder, perSecond)).isGreaterThan(0.99);
    }

    /// See "Bookings that each use several popular keys" among the known issues.
    @ParameterizedTest
    @CsvSource({"false, 60", "true, 40"})
    void knownIssueButReadersCollapseAtAHigherRate(boolean inAnyOrder, int perSecond) {
        double share = shareCommitted(READ_AND_PUT, inAnyOrder, perSecond);

        assertThat(calls).extracting(call -> call.end).isSubsetOf(End.COMMITTED, End.SATURATED);
        assertThat(share).isGreaterThan(0.25);
        assertThatThrownBy(() -> assertThat(share).isGreaterThan(0.99)).isInstanceOf(AssertionError.class);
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
