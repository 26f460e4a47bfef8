package io.landfall.server.post;

import io.landfall.core.group.Mark;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/// How often each [Mark] has been reached on one loop, and how long each [Phase] took. Only that loop may call, also
/// to read, so counting shares nothing between threads.
public final class Marks {
    private final long[] counts = new long[Mark.values().length];
    private final @Nullable Histogram[] waits = new Histogram[counts.length];

    public Marks() {
        for (Phase phase : Phase.values()) {
            if (phase.micros != null) {
                waits[phase.micros.ordinal()] = Phase.newHistogram();
            }
        }
    }

    public void count(Mark mark, long amount) {
        counts[mark.ordinal()] += amount;
        Histogram wait = waits[mark.ordinal()];
        if (wait != null) {
            wait.recordValue(Phase.clamp(amount));
        }
    }

    public void addCountsTo(Map<String, Long> totals) {
        for (Mark mark : Mark.values()) {
            totals.merge(mark.name().toLowerCase(Locale.ROOT), counts[mark.ordinal()], Long::sum);
        }
    }

    public void addWaitsTo(Phase phase, Histogram total) {
        Histogram wait = phase.micros == null ? null : waits[phase.micros.ordinal()];
        if (wait != null) {
            total.add(wait);
        }
    }
}
