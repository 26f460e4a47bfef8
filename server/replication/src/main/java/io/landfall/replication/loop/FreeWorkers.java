package io.landfall.replication.loop;

import static java.util.concurrent.TimeUnit.SECONDS;

/// How many threads share a node's loops at the [Pace#FREE] pace. A transaction passes between the loops several
/// times, and each pass to another thread costs a waking and the caches. So they get as few as they do not queue for.
/// See `journal/convoy-ceiling.md`.
///
/// How busy the threads are says little, since a free loop fills its time with short turns. So half as many are tried
/// now and then, and the turns' waits decide.
final class FreeWorkers {
    /// A transaction waits for about eight turns.
    private static final long LONGEST_MEAN_WAIT_NANOS = 300_000;

    /// One period with long waits may be a collection's pause.
    private static final int PERIODS_OF_QUEUEING = 2;

    /// Half as many are not tried while the threads are busier than this, and would surely fail.
    private static final double MOST_SHARE_FOR_A_TRY = 0.6;

    /// A try that fails slows the calls of two periods. So each failure doubles the time until the next.
    private static final long SHORTEST_REST_NANOS = SECONDS.toNanos(1);

    private static final long LONGEST_REST_NANOS = SECONDS.toNanos(32);

    private final int loops;
    private volatile int count;

    // Only the thread that ends a period uses these.
    private int queuedPeriods;
    private long changedNanos;
    private long restNanos = SHORTEST_REST_NANOS;
    private boolean isTrying;

    /// It begins with all.
    FreeWorkers(int loops, long nowNanos) {
        this.loops = loops;
        count = loops;
        changedNanos = nowNanos;
    }

    /// A bit for each loop that the worker at this place runs, which is none if it is not among the first `count`.
    static long loopsOf(int place, int count) {
        long loops = 0;
        for (int loop = place; place < count && loop < Long.SIZE; loop += count) {
            loops |= 1L << loop;
        }
        return loops;
    }

    int count() {
        return count;
    }

    /// @param busyThreads how many the loops have lately kept busy
    void review(long meanWaitNanos, double busyThreads, long nowNanos) {
        int present = count;
        queuedPeriods = meanWaitNanos > LONGEST_MEAN_WAIT_NANOS ? queuedPeriods + 1 : 0;
        if (queuedPeriods >= PERIODS_OF_QUEUEING) {
            restNanos = isTrying ? Math.min(2 * restNanos, LONGEST_REST_NANOS) : restNanos;
            isTrying = false;
            change(Math.min(loops, 2 * present), nowNanos);
        } else if (queuedPeriods == 0 && nowNanos - changedNanos >= restNanos) {
            restNanos = isTrying ? SHORTEST_REST_NANOS : restNanos;
            isTrying = present > 1 && busyThreads < MOST_SHARE_FOR_A_TRY * present;
            if (isTrying) {
                change(Math.ceilDiv(present, 2), nowNanos);
            }
        }
    }

    private void change(int next, long nowNanos) {
        count = next;
        queuedPeriods = 0;
        changedNanos = nowNanos;
    }
}
