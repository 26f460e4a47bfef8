package io.landfall.server.watch;

import static java.util.Objects.requireNonNull;

import io.landfall.server.post.Phase;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/// One node's counts and waits since it started.
///
/// @param lags for each other node, the most committed entries that it lacks of a group that this one leads
public record Readings(Map<String, Long> counts, Map<Phase, Histogram> waits, Map<Integer, Long> lags) {
    public static Readings none() {
        Map<Phase, Histogram> waits = new EnumMap<>(Phase.class);
        for (Phase phase : Phase.values()) {
            waits.put(phase, Phase.newHistogram());
        }
        return new Readings(new TreeMap<>(), waits, new TreeMap<>());
    }

    public long count(String event) {
        return counts.getOrDefault(event, 0L);
    }

    public Histogram waitsOf(Phase phase) {
        return requireNonNull(waits.get(phase));
    }
}
