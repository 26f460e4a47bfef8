package io.landfall.server.group;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.wire.Bytes;
import io.landfall.replication.loop.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// One collection's conflicts, and the keys that most of them are about. It keeps nothing unless someone has looked
/// lately.
///
/// The keys are a Misra-Gries summary: any that has more than one in [#KEPT_KEYS] of the conflicts is in it, and no
/// count is too high. Counts fade, so that the list follows the traffic.
public final class ContentionStats {
    /// @param count since the last look
    /// @param keys the most contended first
    public record Seen(long count, List<Map.Entry<Bytes, Double>> keys) {}

    public static final long WATCH_NANOS = SECONDS.toNanos(10);
    private static final int KEPT_KEYS = 128;
    private static final int SHOWN_KEYS = 5;

    private @Nullable Map<Bytes, Double> keys;
    private long count;
    private long lookedNanos;

    void add(Bytes key, Loop clock) {
        if (keys == null) {
            return;
        }
        if (clock.nanoTime() - lookedNanos > WATCH_NANOS) {
            keys = null;
            return;
        }
        count++;
        if (keys.size() < KEPT_KEYS || keys.containsKey(key)) {
            keys.merge(key, 1.0, Double::sum);
        } else {
            keys.replaceAll((_, conflicts) -> conflicts - 1);
            keys.values().removeIf(conflicts -> conflicts <= 0);
        }
    }

    Seen look(long nowNanos) {
        if (keys == null || nowNanos - lookedNanos > WATCH_NANOS) {
            keys = new HashMap<>();
            count = 0;
        }
        Seen seen = new Seen(
                count,
                keys.entrySet().stream()
                        .sorted(Map.Entry.<Bytes, Double>comparingByValue().reversed())
                        .limit(SHOWN_KEYS)
                        .map(Map.Entry::copyOf)
                        .toList());
        double fading = Math.exp(-(double) (nowNanos - lookedNanos) / WATCH_NANOS);
        keys.replaceAll((_, conflicts) -> conflicts * fading);
        keys.values().removeIf(conflicts -> conflicts < 0.5);
        count = 0;
        lookedNanos = nowNanos;
        return seen;
    }
}
