package io.landfall.replication.member;

/// Makes the rest of the log that a copy may pin last, although nobody knows how long the copy will take.
///
/// The share that must still be free falls as `span / (span + elapsed)`. So the log may grow at first as fast as
/// would use it up within the span, and then ever more slowly.
///
/// @param free the share of that log that was free at the start
record PinnedLogBudget(long startedAt, long spanTicks, double free) {
    /// For how many ticks the log must not grow, to be within its ration again.
    long ticksAhead(double freeNow, long now) {
        double earnedAfter = spanTicks * (free / Math.max(freeNow, Double.MIN_NORMAL) - 1);
        return (long) (earnedAfter - (now - startedAt));
    }
}
