package io.landfall.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.replication.loop.Loop;
import io.landfall.server.Limits;
import java.util.Arrays;

/// Limits a tenant's calls at one gateway when the cluster cannot keep up, so that the excess is refused at once
/// instead of slowing everything until nothing finishes.
///
/// The sign of overload is that the typical *committed* transaction is slow. A hot key or a collection without a
/// majority makes calls pile up too, but leaves the others fast, and so closes nothing.
final class Gate {
    private static final long REVIEW_NANOS = MILLISECONDS.toNanos(100);
    private static final long NEVER_SLOW_NANOS = MILLISECONDS.toNanos(120);
    private static final int NEVER_SLOW_BEATS = 90;
    private static final int SLOW_FACTOR = 3;
    /// Enough to keep a loop busy on a local network, so that closing too far costs little.
    private static final int LEAST_LIMIT = 400;
    private static final int MOST_SHARERS = 16;
    private static final int FEWEST_SAMPLES = 8;

    private final long[] samples = new long[128];
    private final long neverSlowNanos;
    private final int leastLimit;
    private int sharers = 1;
    private int sampled;
    private int limit = Limits.CALLS_IN_FLIGHT;
    /// The lowest typical wait, which is the distance between nodes. It creeps up, in case that grows.
    private long bestNanos = Long.MAX_VALUE / (2 * SLOW_FACTOR);

    private long reviewedNanos;

    /// A node with a long beat is slow by design, and has only a share of a core to keep busy.
    Gate(long nowNanos, long beatNanos) {
        neverSlowNanos = Math.max(NEVER_SLOW_NANOS, NEVER_SLOW_BEATS * beatNanos);
        leastLimit = beatNanos > Loop.LONGEST_UNSTRETCHED_BEAT_NANOS ? LEAST_LIMIT / 2 : LEAST_LIMIT;
        reviewedNanos = nowNanos;
    }

    /// @param begun whether the call goes on with work that is under way, which comes before new work
    boolean admits(int inFlight, boolean begun, long nowNanos) {
        if (nowNanos - reviewedNanos >= REVIEW_NANOS) {
            reviewedNanos = nowNanos;
            review(inFlight);
        }
        return inFlight < Math.min(begun ? 2 * limit : limit, Limits.CALLS_IN_FLIGHT);
    }

    /// Real overload closes every tenant's gate, so the least limit is divided among those that are active.
    void shareWith(int tenants) {
        sharers = Math.clamp(tenants, 1, MOST_SHARERS);
    }

    int limit() {
        return limit;
    }

    void committed(long waitNanos) {
        samples[sampled++ % samples.length] = waitNanos;
    }

    private void review(int inFlight) {
        if (sampled >= FEWEST_SAMPLES && isSlow()) {
            limit = Math.max(leastLimit / sharers, Math.min(limit, inFlight) * 7 / 10);
        } else {
            limit = Math.min(Limits.CALLS_IN_FLIGHT, limit + limit / 8);
        }
        sampled = sampled >= FEWEST_SAMPLES ? 0 : sampled;
    }

    private boolean isSlow() {
        int count = Math.min(sampled, samples.length);
        Arrays.sort(samples, 0, count);
        long median = samples[count / 2];
        bestNanos = Math.min(median, bestNanos + bestNanos / 4096);
        return median > Math.max(neverSlowNanos, SLOW_FACTOR * bestNanos);
    }
}
