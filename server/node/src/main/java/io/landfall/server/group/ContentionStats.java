package io.landfall.server.group;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.wire.Bytes;
import io.landfall.replication.loop.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// One collection's conflicts, and the keys that most of them are about. It keeps nothing unless someone has looked
/// lately.
///
/// Each second's keys are a Misra-Gries summary: any that has more than one in [#KEPT_KEYS] of the conflicts is in it,
/// and no count is too high. A second counts only while all of it lies within [#WATCH_NANOS].
public final class ContentionStats {
    /// @param count since the last look
    /// @param keys the most contended first
    public record Seen(long count, List<Map.Entry<Bytes, Double>> keys) {}

    private record Second(long startNanos, Map<Bytes, Double> keys) {}

    public static final long WATCH_NANOS = SECONDS.toNanos(10);
    private static final int KEPT_KEYS = 128;
    /// Of a second that has ended.
    private static final int KEPT_PAST_KEYS = 12;
    private static final int SHOWN_KEYS = 5;

    /// Oldest first. Null while nobody looks.
    private @Nullable List<Second> seconds;

    private long count;
    private long lookedNanos;

    void add(Bytes key, Loop clock) {
        if (seconds == null) {
            return;
        }
        long nowNanos = clock.nanoTime();
        if (nowNanos - lookedNanos > WATCH_NANOS) {
            seconds = null;
            return;
        }
        count++;
        Map<Bytes, Double> keys = keysAt(nowNanos, seconds);
        if (keys.size() < KEPT_KEYS || keys.containsKey(key)) {
            keys.merge(key, 1.0, Double::sum);
        } else {
            keys.replaceAll((_, conflicts) -> conflicts - 1);
            keys.values().removeIf(conflicts -> conflicts <= 0);
        }
    }

    Seen look(long nowNanos) {
        if (seconds == null || nowNanos - lookedNanos > WATCH_NANOS) {
            seconds = new ArrayList<>(0);
            count = 0;
        }
        seconds.removeIf(second -> nowNanos - second.startNanos >= WATCH_NANOS);
        Map<Bytes, Double> sums = new HashMap<>();
        seconds.forEach(second -> second.keys.forEach((key, conflicts) -> sums.merge(key, conflicts, Double::sum)));
        Seen seen = new Seen(count, highest(SHOWN_KEYS, sums));
        count = 0;
        lookedNanos = nowNanos;
        return seen;
    }

    private static Map<Bytes, Double> keysAt(long nowNanos, List<Second> seconds) {
        if (seconds.isEmpty() || nowNanos - seconds.getLast().startNanos >= SECONDS.toNanos(1)) {
            if (!seconds.isEmpty()) {
                Map<Bytes, Double> ended = seconds.getLast().keys;
                ended.entrySet().retainAll(highest(KEPT_PAST_KEYS, ended));
            }
            seconds.add(new Second(nowNanos, new HashMap<>()));
        }
        return seconds.getLast().keys;
    }

    private static List<Map.Entry<Bytes, Double>> highest(int most, Map<Bytes, Double> keys) {
        return keys.entrySet().stream()
                .sorted(Map.Entry.<Bytes, Double>comparingByValue().reversed())
                .limit(most)
                .map(Map.Entry::copyOf)
                .toList();
    }
}
