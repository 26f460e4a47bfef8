package io.landfall.replication.member;

import java.util.concurrent.atomic.AtomicLong;

/// Limits the state that a node sends to members that need a copy. All loops share the limit, so that one large group
/// can use the whole of it. Any thread may call.
public final class SnapshotRateLimiter {
    private final double nanosPerByte;
    private final AtomicLong freeAtNanos = new AtomicLong(Long.MIN_VALUE);

    public SnapshotRateLimiter(long bytesPerSecond) {
        nanosPerByte = 1e9 / bytesPerSecond;
    }

    /// Reserves the time to send these bytes, and returns how long to wait until it begins.
    long reserve(int bytes, long nowNanos) {
        long nanos = (long) (bytes * nanosPerByte);
        return freeAtNanos.updateAndGet(freeAt -> Math.max(freeAt, nowNanos) + nanos) - nanos - nowNanos;
    }
}
