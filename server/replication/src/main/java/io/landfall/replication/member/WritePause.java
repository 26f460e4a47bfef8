package io.landfall.replication.member;

import java.util.concurrent.atomic.AtomicLong;

/// Until when this node wants its shared log not to grow, so that a copy which it sends is not outrun. Any thread may
/// call.
///
/// Every group with a member here writes to that log. So each member whose log grows meanwhile asks its leader to
/// pause. A leader pauses for at most [TimeoutTicks#LONGEST_PAUSE], and then appends for a tick or more, whoever asks.
public final class WritePause {
    private final AtomicLong untilNanos = new AtomicLong(Long.MIN_VALUE);

    void extendTo(long nanos) {
        untilNanos.accumulateAndGet(nanos, Math::max);
    }

    long nanosLeft(long nowNanos) {
        long until = untilNanos.get();
        return until <= nowNanos ? 0 : until - nowNanos;
    }
}
