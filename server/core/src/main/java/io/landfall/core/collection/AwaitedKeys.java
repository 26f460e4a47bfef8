package io.landfall.core.collection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.runtime.SeededHash;
import io.landfall.core.wire.Bytes;
import java.util.HashMap;
import java.util.Map;

/// The keys that have a line in the waiting room, as each reader with a pass last said. Between two passes such a
/// key looks free, and a newcomer that took it would go ahead of the whole line.
final class AwaitedKeys {
    /// For the next pass to arrive, after the last has ended.
    private static final long KEPT_NANOS = MILLISECONDS.toNanos(200);

    /// Nobody is charged for them. One that is left out costs fairness.
    private static final int MOST_KEYS = 1_024;

    private final long seed;
    private Map<Long, Long> untilNanos = Map.of();

    AwaitedKeys(long seed) {
        this.seed = seed;
    }

    boolean contains(Bytes key) {
        return !untilNanos.isEmpty() && untilNanos.containsKey(SeededHash.wide(key, seed));
    }

    void add(Bytes key, long passEndsNanos) {
        untilNanos = untilNanos.isEmpty() ? new HashMap<>() : untilNanos;
        if (untilNanos.size() < MOST_KEYS || contains(key)) {
            untilNanos.put(SeededHash.wide(key, seed), passEndsNanos + KEPT_NANOS);
        }
    }

    void remove(Bytes key) {
        if (!untilNanos.isEmpty()) {
            untilNanos.remove(SeededHash.wide(key, seed));
        }
    }

    /// Says whether any remain.
    boolean expire(long nowNanos) {
        if (!untilNanos.isEmpty()) {
            untilNanos.values().removeIf(nanos -> nowNanos - nanos >= 0);
        }
        untilNanos = untilNanos.isEmpty() ? Map.of() : untilNanos;
        return !untilNanos.isEmpty();
    }
}
