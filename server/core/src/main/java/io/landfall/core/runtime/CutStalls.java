package io.landfall.core.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.landfall.core.model.Retention;

/// Stops a leader's [AgeClock] while no cut is taken, since no reader of the cluster's stream can get past the last.
public final class CutStalls {
    /// Cuts come each second, and a shard hears of each as the next begins.
    private static final long LEAST_STALL_MILLIS = 3_000;

    private final GroupContext context;
    private final AgeClock clock;
    private long lastCut;
    private long lastCutNanos;
    private long tickedNanos;

    public CutStalls(GroupContext context, AgeClock clock) {
        this.context = context;
        this.clock = clock;
        lastCutNanos = context.nanoTime();
        tickedNanos = lastCutNanos;
    }

    /// How long a time without a cut still counts.
    public static long graceMillis(Retention cluster) {
        return Math.max(LEAST_STALL_MILLIS, Retention.stepMillis(cluster.feedKeptMillis()));
    }

    /// @param sinceNanos if the cut is new, it was taken no earlier than about then
    public void heardOf(long cut, long sinceNanos) {
        if (cut != lastCut) {
            lastCut = cut;
            lastCutNanos = sinceNanos;
        }
    }

    /// For a time in which the clock must not stop.
    public void reset() {
        lastCutNanos = context.nanoTime();
        tickedNanos = lastCutNanos;
    }

    /// Call before each tick of the clock. The feed is of no use once the cluster's retention has pruned the changes
    /// that it names, so the clock then goes on.
    public void leaveOut(Retention cluster) {
        long stalledMillis = NANOSECONDS.toMillis(context.nanoTime() - lastCutNanos) - graceMillis(cluster);
        if (stalledMillis > 0 && stalledMillis <= cluster.longestFeedMillis() - cluster.feedKeptMillis()) {
            clock.leaveOutSince(tickedNanos);
        }
        tickedNanos = context.nanoTime();
    }
}
