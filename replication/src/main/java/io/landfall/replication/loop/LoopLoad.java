package io.landfall.replication.loop;

import java.util.concurrent.atomic.AtomicLong;

/// How many threads a node's loops keep busy together, and so whether one thread would do. Any thread may call.
///
/// A light node runs all its loops on the thread of its sockets, and never waits for more work. A message then wakes
/// one
/// thread where it would wake three, and waking is most of its cost. A busy node gives each loop its own thread, and
/// gathers work for a beat. See `journal/light-load.md`.
///
/// Time is taken from the clock, so a loop that waits for a core in its turn counts as busy.
final class LoopLoad {
    private static final long PERIOD_NANOS = 20_000_000;

    /// One thread has then too little left for the sockets. A single such period ends a light spell.
    private static final double FULL = 0.85;

    /// A light spell begins once the average is below this. Larger batches cost less, so the gap keeps it from
    /// flapping.
    private static final double LIGHT = 0.6;

    private static final long AVERAGED_NANOS = 10 * PERIOD_NANOS;

    private final int loops;
    private final AtomicLong busyNanos = new AtomicLong();
    private final AtomicLong periodStartNanos;
    private volatile double average;
    private volatile boolean light = true;

    LoopLoad(int loops, long nowNanos) {
        this.loops = loops;
        periodStartNanos = new AtomicLong(nowNanos);
    }

    void addTurn(long startNanos, long endNanos) {
        busyNanos.addAndGet(endNanos - startNanos);
        long periodStart = periodStartNanos.get();
        long period = endNanos - periodStart;
        if (period >= PERIOD_NANOS && periodStartNanos.compareAndSet(periodStart, endNanos)) {
            double latest = (double) busyNanos.getAndSet(0) / period;
            double next = average + (latest - average) * Math.min(1, (double) period / AVERAGED_NANOS);
            average = light && latest > FULL ? latest : next;
            light = light ? latest <= FULL : next < LIGHT;
        }
    }

    boolean isLight() {
        return light;
    }

    /// The share of its time for which one loop has lately been busy.
    double share() {
        return average / loops;
    }
}
