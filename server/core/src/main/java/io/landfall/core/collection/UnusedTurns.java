package io.landfall.core.collection;

import static java.util.concurrent.TimeUnit.SECONDS;

/// How long one key has been held by readers that then submitted nothing.
///
/// Nobody can verify an age, so such readers could go ahead of all others for ever. But a turn serves only to protect
/// a write. So a key on which they have had a second, with no reader's write staged, *suspends* its turns for names
/// that have brought no part here. Those read at once, and one that then loses has a turn for its retry.
final class UnusedTurns {
    /// Well within a reader's usual patience.
    private static final long TOLERATED_NANOS = SECONDS.toNanos(1);

    private static final long SUSPENDED_NANOS = SECONDS.toNanos(10);

    private long unusedNanos;
    private long countedUntilNanos;
    private long suspendedUntilNanos;

    UnusedTurns(long sinceNanos) {
        countedUntilNanos = sinceNanos;
        suspendedUntilNanos = sinceNanos;
    }

    /// To begin a suspension, turns that overlap count once, or a client's short pause would be enough. To prolong it
    /// they count in full, since they would have followed one another.
    void add(long beganNanos, long nowNanos) {
        long nanos = nowNanos - beganNanos;
        unusedNanos += areSuspended(nowNanos) ? nanos : Math.min(nanos, nowNanos - countedUntilNanos);
        countedUntilNanos = nowNanos;
        if (unusedNanos >= TOLERATED_NANOS) {
            suspendedUntilNanos = nowNanos + SUSPENDED_NANOS;
        }
    }

    /// A part that has read the key, and writes it, is being staged.
    void reset(long nowNanos) {
        unusedNanos = 0;
        countedUntilNanos = nowNanos;
    }

    boolean areSuspended(long nowNanos) {
        return nowNanos - suspendedUntilNanos < 0;
    }
}
