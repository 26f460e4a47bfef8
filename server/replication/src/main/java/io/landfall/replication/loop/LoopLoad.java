package io.landfall.replication.loop;

import java.util.concurrent.atomic.AtomicLong;

/// How busy a node's loops are, and so how long they gather work, and whether they share a thread. Any thread may call.
///
/// A light node runs all its loops on the thread of its sockets, and never waits for more work. A message then wakes
/// one thread where it would wake three, and waking is most of its cost. That ends once the loops queue for the
/// thread. See `journal/light-load.md`.
///
/// Time is taken from the clock, so a loop that waits for a core in its turn counts as busy.
final class LoopLoad {
    private static final long PERIOD_NANOS = 25_000_000;
    private static final long AVERAGED_NANOS = 10 * PERIOD_NANOS;

    /// Handing a turn to another thread delays it about this much. A period with a longer mean wait ends a light spell.
    private static final long HANDOVER_NANOS = 300_000;

    /// A longer wait counts as this much, so that one pause does not end a light spell.
    private static final long LONGEST_COUNTED_WAIT_NANOS = 10 * HANDOVER_NANOS;

    /// One thread is tried whenever the loops keep less than this much of one busy.
    private static final double LIGHT_THREADS = 0.9;

    /// A try lasts one period, and one that fails is not repeated for this long.
    private static final long RETRY_NANOS = 20 * PERIOD_NANOS;

    /// Loops that are this busy take their whole beat.
    private static final double FULL_BEAT_SHARE = 0.35;

    private final int loops;
    private final AtomicLong turns = new AtomicLong();
    private final AtomicLong waitedNanos = new AtomicLong();
    private final AtomicLong busyNanos = new AtomicLong();
    private final AtomicLong periodStartNanos;
    private volatile long retryAtNanos;
    private volatile double threads;
    private volatile boolean light;
    private volatile double coreShortage = 1;

    LoopLoad(int loops, long nowNanos) {
        this.loops = loops;
        periodStartNanos = new AtomicLong(nowNanos);
        retryAtNanos = nowNanos;
    }

    /// @param dueNanos when the turn was asked for
    void addTurn(long dueNanos, long startNanos, long endNanos) {
        turns.incrementAndGet();
        waitedNanos.addAndGet(Math.min(startNanos - dueNanos, LONGEST_COUNTED_WAIT_NANOS));
        busyNanos.addAndGet(endNanos - startNanos);
        long periodStart = periodStartNanos.get();
        if (endNanos - periodStart >= PERIOD_NANOS && periodStartNanos.compareAndSet(periodStart, endNanos)) {
            review(endNanos - periodStart, endNanos);
        }
    }

    private void review(long periodNanos, long nowNanos) {
        double latest = (double) busyNanos.getAndSet(0) / periodNanos;
        double before = threads;
        threads = before + (latest - before) * Math.min(1, (double) periodNanos / AVERAGED_NANOS);
        boolean queued = waitedNanos.getAndSet(0) > HANDOVER_NANOS * turns.getAndSet(0);
        if (light && queued) {
            retryAtNanos = nowNanos + RETRY_NANOS;
        }
        // A lone loop has the sockets' thread anyway. Its machine is small, and needs the batches.
        light = loops > 1 && threads < LIGHT_THREADS && nowNanos - retryAtNanos >= 0;
    }

    void setCoreShortage(double shortage) {
        coreShortage = shortage;
    }

    boolean isLight() {
        return light;
    }

    /// The share of its time for which one loop has lately been busy.
    double share() {
        return threads / loops;
    }

    /// How much of its beat a loop should take, from 0 to 1. With little to do, or with cores to spare, it gains
    /// nothing by waiting for more.
    double beatShare() {
        return light ? 0 : coreShortage * Math.min(1, share() / FULL_BEAT_SHARE);
    }
}
