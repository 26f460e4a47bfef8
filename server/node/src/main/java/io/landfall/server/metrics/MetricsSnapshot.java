package io.landfall.server.metrics;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/// One node's counts and waits since it started.
///
/// @param lags for each other node, the most committed entries that it lacks of a group that this one leads
public record MetricsSnapshot(Map<String, Long> counts, Map<LatencyPhase, Histogram> waits, Map<Integer, Long> lags) {
    public static MetricsSnapshot none() {
        Map<LatencyPhase, Histogram> waits = new EnumMap<>(LatencyPhase.class);
        for (LatencyPhase phase : LatencyPhase.values()) {
            waits.put(phase, LatencyPhase.newHistogram());
        }
        return new MetricsSnapshot(new TreeMap<>(), waits, new TreeMap<>());
    }

    public long count(String event) {
        return counts.getOrDefault(event, 0L);
    }

    public Histogram waitsOf(LatencyPhase phase) {
        return requireNonNull(waits.get(phase));
    }
}
