package io.landfall.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.runtime.RecentRows;
import io.landfall.core.wire.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecentRowsTest {
    private static final int WHOLE = Integer.MAX_VALUE;

    private final RecentRows cache = new RecentRows(256 << 10);

    @Test
    void aRowIsTheLastThatItsScopePutOrIsMissing() {
        SplittableRandom random = new SplittableRandom(1);
        List<RecentRows.Scope> scopes = List.of(cache.newScope(), cache.newScope());
        List<Map<Bytes, byte[]>> truths = List.of(new HashMap<>(), new HashMap<>());
        int hits = 0;
        for (int step = 0; step < 300_000; step++) {
            int scope = random.nextInt(2);
            // The two prefixes have the same hash code.
            Bytes key = Bytes.of((random.nextBoolean() ? "Aa" : "BB") + random.nextInt(1 + random.nextInt(2_000)));
            if (random.nextInt(20) == 0) {
                put(scopes.get(scope), key, null, true);
                truths.get(scope).remove(key);
            } else if (random.nextBoolean()) {
                byte[] row = new byte[random.nextBoolean() ? 8 : random.nextInt(1_200)];
                random.nextBytes(row);
                put(scopes.get(scope), key, row, random.nextBoolean());
                truths.get(scope).put(key, row);
            } else if (get(scopes.get(scope), key, WHOLE) instanceof byte[] found) {
                assertThat(found).isEqualTo(truths.get(scope).get(key));
                hits++;
            }
        }
        assertThat(hits).isBetween(10_000, 100_000);
    }

    @Test
    void aFloodOfInsertsLeavesTheRowsThatAreUsedAgain() {
        RecentRows.Scope scope = cache.newScope();
        IntStream.range(0, 200).forEach(i -> put(scope, Bytes.of("lane/" + i), new byte[50], true));
        IntStream.range(0, 20_000).forEach(i -> put(scope, Bytes.of("order/" + i), new byte[200], false));
        assertThat(IntStream.range(0, 200).filter(i -> get(scope, Bytes.of("lane/" + i), WHOLE) != null))
                .hasSizeGreaterThan(190);
    }

    @Test
    void aRowThatKeepsBeingReadIsNeverOverwritten() {
        RecentRows.Scope scope = cache.newScope();
        Bytes hot = Bytes.of("hot");
        put(scope, hot, new byte[] {1, 2, 3}, false);
        for (int i = 0; i < 20_000; i++) {
            put(scope, Bytes.of("cold/" + i), new byte[200], true);
            assertThat(get(scope, hot, 2)).containsExactly(1, 2);
        }
        assertThat(get(scope, hot, WHOLE)).containsExactly(1, 2, 3);
    }

    private static void put(RecentRows.Scope scope, Bytes key, byte @Nullable [] row, boolean isReused) {
        scope.put(key, key.hashCode(), row, isReused);
    }

    private static byte @Nullable [] get(RecentRows.Scope scope, Bytes key, int mostBytes) {
        return scope.get(key, key.hashCode(), mostBytes);
    }
}
