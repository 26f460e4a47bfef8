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

    /// Runs the task once these bytes may be sent to the node, which is at once unless their group can wait.
    void whenFree(int node, long bytes, boolean canWait, Runnable task) {
        long now = loop.nanoTime();
        if (!canWait) {
            freeAtNanos.merge(node, now, Math::max);
            task.run();
            return;
        }
        long waitNanos = Math.max(0, freeAtNanos.getOrDefault(node, now) - now);
        long costNanos = (long) (bytes / Math.max(leastBytesPerNano, TIMES_THE_WRITES * writtenPerNano));
        freeAtNanos.put(node, now + waitNanos + costNanos - loop.hasteNanos(costNanos, EASY_STRAIN, FULL_STRAIN));
        loop.schedule(waitNanos, task);
    }

    /// Whether the node has been sent old entries within this long, or within less if the loop has time to spare.
    boolean hasFedWithin(int node, long nanos) {
        Long freeAt = freeAtNanos.get(node);
        return freeAt != null && loop.nanoTime() - freeAt < nanos - loop.hasteNanos(nanos, EASY_STRAIN, FULL_STRAIN);
    }
}
