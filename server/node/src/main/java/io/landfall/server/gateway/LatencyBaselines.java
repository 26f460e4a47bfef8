package io.landfall.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;

/// How long one kind of call takes when nothing queues, by the node that leads its group. What a call takes beyond
/// that is its *delay*, so that distance is not taken for overload. The [Door]'s lock guards its own.
///
/// A baseline falls towards any shorter time. It must also rise when a path gets longer, but not with a standing
/// queue, or the pools would let that grow without end. So it follows longer times only while the node is too idle
/// to have caused them, and otherwise drifts up very slowly.
final class LatencyBaselines {
    private static final long UNKNOWN = Long.MIN_VALUE;

    /// Each sample moves a baseline by this fraction of the difference, so that one odd sample does little.
    private static final int SMOOTHING = 8;

    /// Half a millisecond in each second.
    private static final int NANOS_PER_DRIFT = 2_000;

    /// A longer first call has more likely met a cold node or a queue than a long way. A long way is learned later.
    private static final long LONGEST_FIRST_NANOS = MILLISECONDS.toNanos(400);

    /// Each is stored less the drift at its time.
    private long[] byNode = new long[0];

    /// Learns from one call, and returns the baseline.
    ///
    /// @param idle whether the node has too few calls open to make a queue
    long observe(int node, long tookNanos, long nowNanos, boolean idle) {
        long baseline = of(node, tookNanos, nowNanos);
        if (tookNanos < baseline || idle) {
            baseline += (tookNanos - baseline) / SMOOTHING;
        }
        set(node, baseline - nowNanos / NANOS_PER_DRIFT);
        return baseline;
    }

    /// The first call to a node is its own baseline, unless that is very long.
    long of(int node, long tookNanos, long nowNanos) {
        return node >= byNode.length || byNode[node] == UNKNOWN
                ? Math.min(tookNanos, LONGEST_FIRST_NANOS)
                : byNode[node] + nowNanos / NANOS_PER_DRIFT;
    }

    /// The other must have observed a call to the node.
    void copy(int node, LatencyBaselines other) {
        set(node, other.byNode[node]);
    }

    private void set(int node, long lessDrift) {
        if (node >= byNode.length) {
            int known = byNode.length;
            byNode = Arrays.copyOf(byNode, 2 * node + 1);
            Arrays.fill(byNode, known, byNode.length, UNKNOWN);
        }
        byNode[node] = lessDrift;
    }
}
