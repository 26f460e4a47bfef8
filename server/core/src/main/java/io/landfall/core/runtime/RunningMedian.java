package io.landfall.core.runtime;

/// Follows the median of a stream of durations, by moving a fraction of itself towards each. Unlike a mean, it is not
/// moved far by the few that had to wait.
public final class RunningMedian {
    private static final int STEPS = 8;

    private long nanos;

    public RunningMedian(long firstGuessNanos) {
        nanos = firstGuessNanos;
    }

    public void record(long sampleNanos) {
        long step = nanos / STEPS + 1;
        nanos += Math.clamp(sampleNanos - nanos, -step, step);
    }

    public long nanos() {
        return nanos;
    }
}
