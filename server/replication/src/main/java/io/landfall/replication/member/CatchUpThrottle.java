package io.landfall.replication.member;

import io.landfall.replication.loop.Loop;
import java.util.HashMap;
import java.util.Map;

/// How fast one loop's leaders send old entries to each node that is behind.
///
/// At peak, catching up at full speed would take the time that bookings need. So a busy loop sends a little more than
/// its leaders write, which is always enough to catch up in the end. A loop with time to spare does not hold back.
final class CatchUpThrottle {
    private static final double TIMES_THE_WRITES = 1.3;
    /// A megabyte a second costs a loop next to nothing, however little the operator allows for copies.
    private static final double SLOWEST_BYTES_PER_NANO = 1e-3;

    private static final long SECOND_NANOS = 1_000_000_000;
    private static final double EASY_STRAIN = 0.2;
    private static final double FULL_STRAIN = 0.35;

    private final Loop loop;
    private final double leastBytesPerNano;
    /// When each node may be sent more.
    private final Map<Integer, Long> freeAtNanos = new HashMap<>();

    private double writtenPerNano;
    private long written;

    CatchUpThrottle(Loop loop, double leastBytesPerNano) {
        this.loop = loop;
        this.leastBytesPerNano = Math.max(leastBytesPerNano, SLOWEST_BYTES_PER_NANO);
    }

    void written(int bytes) {
        written += bytes;
    }

    /// Call at each heartbeat.
    void review(long heartbeatNanos) {
        writtenPerNano = (writtenPerNano + (double) written / heartbeatNanos) / 2;
        written = 0;
    }

    /// How many bytes the node may now be sent for groups that can wait, by a sender that looks once a period.
    long allowance(int node, long periodNanos, long mostBytes) {
        long now = loop.nanoTime();
        return freeAtNanos.getOrDefault(node, now) - now > 0
                ? 0
                : (long) Math.clamp(periodNanos / nanosPerByte(), 1, mostBytes);
    }

    /// The sender may have been free for up to a period before it looked, which is not held against it.
    void sent(int node, long bytes, long periodNanos) {
        long now = loop.nanoTime();
        long idleNanos = Math.min(now - freeAtNanos.getOrDefault(node, now), periodNanos);
        freeAtNanos.put(node, now - idleNanos + (long) (bytes * nanosPerByte()));
    }

    /// Call when the node has been sent entries of groups that cannot wait.
    void sentAtOnce(int node) {
        freeAtNanos.merge(node, loop.nanoTime(), Math::max);
    }

    private double nanosPerByte() {
        double haste = (double) loop.hasteNanos(SECOND_NANOS, EASY_STRAIN, FULL_STRAIN) / SECOND_NANOS;
        return (1 - haste) / Math.max(leastBytesPerNano, TIMES_THE_WRITES * writtenPerNano);
    }

    /// Whether the node has been sent old entries within this long, or within less if the loop has time to spare.
    boolean hasFedWithin(int node, long nanos) {
        Long freeAt = freeAtNanos.get(node);
        return freeAt != null && loop.nanoTime() - freeAt < unlessAtEase(nanos);
    }

    /// That wait, or less if the loop has time to spare.
    long unlessAtEase(long nanos) {
        return nanos - loop.hasteNanos(nanos, EASY_STRAIN, FULL_STRAIN);
    }
}
