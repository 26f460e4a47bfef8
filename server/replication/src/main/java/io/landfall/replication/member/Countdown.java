package io.landfall.replication.member;

import java.util.concurrent.atomic.AtomicInteger;

/// Runs a task once it has been started and all its parts are done. Parts may finish on any thread.
public final class Countdown {
    private final AtomicInteger left = new AtomicInteger(1);
    private final Runnable task;

    public Countdown(Runnable task) {
        this.task = task;
    }

    /// Adds a part, which is done when the result has run.
    public Runnable add() {
        left.incrementAndGet();
        return this::countOne;
    }

    /// Says that all parts have been added.
    public void start() {
        countOne();
    }

    private void countOne() {
        if (left.decrementAndGet() == 0) {
            task.run();
        }
    }
}
