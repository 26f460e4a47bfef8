package io.landfall.server.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.server.budget.FairScheduler;
import java.util.function.LongSupplier;

/// Rests after each slice of a [FairScheduler] for as long as it took, so that its queued work gets half of a thread.
final class RestingTimer implements FairScheduler.Timer {
    /// Keeps a pause of the process, which makes a slice look long, from being paid for again.
    private static final long MOST_REST_NANOS = MILLISECONDS.toNanos(8);

    private final LongSupplier clock;
    private final FairScheduler.Timer thread;
    private long restEndNanos;

    private RestingTimer(LongSupplier clock, FairScheduler.Timer thread) {
        this.clock = clock;
        this.thread = thread;
        restEndNanos = clock.getAsLong();
    }

    static FairScheduler scheduler(LongSupplier clock, FairScheduler.Timer thread) {
        return new FairScheduler(clock, new RestingTimer(clock, thread));
    }

    /// The next slice is asked for before this one has ended, so the rest is reckoned a turn later.
    @Override
    public void schedule(long delayNanos, Runnable slice) {
        thread.schedule(0, () -> thread.schedule(Math.max(0, restEndNanos - clock.getAsLong()), () -> run(slice)));
    }

    private void run(Runnable slice) {
        long startNanos = clock.getAsLong();
        try {
            slice.run();
        } finally {
            long endNanos = clock.getAsLong();
            restEndNanos = endNanos + Math.min(endNanos - startNanos, MOST_REST_NANOS);
        }
    }
}
