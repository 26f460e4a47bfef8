package io.landfall.server.metrics;

import io.landfall.core.runtime.Metric;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/// How often each [Metric] has been reached on one loop, and how long each [LatencyPhase] took. Only that loop may
/// call, also to read, so counting shares nothing between threads.
public final class LoopMetrics {
    private final long[] counts = new long[Metric.values().length];
    private final @Nullable Histogram[] waits = new Histogram[counts.length];

    public LoopMetrics() {
        for (LatencyPhase phase : LatencyPhase.values()) {
            if (phase.micros != null) {
                waits[phase.micros.ordinal()] = LatencyPhase.newHistogram();
            }
        }
    }

    public void count(Metric metric, long amount) {
        counts[metric.ordinal()] += amount;
        Histogram wait = waits[metric.ordinal()];
        if (wait != null) {
            wait.recordValue(LatencyPhase.clamp(amount));
        }
    }

    public void addCountsTo(Map<String, Long> totals) {
        for (Metric metric : Metric.values()) {
            totals.merge(metric.name().toLowerCase(Locale.ROOT), counts[metric.ordinal()], Long::sum);
        }
    }

    public void addWaitsTo(LatencyPhase phase, Histogram total) {
        Histogram wait = phase.micros == null ? null : waits[phase.micros.ordinal()];
        if (wait != null) {
            total.add(wait);
        }
    }
}
