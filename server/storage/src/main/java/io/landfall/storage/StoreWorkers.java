package io.landfall.storage;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/// Threads of the store, which show what they are working on, so that a task that hangs can be noticed.
final class StoreWorkers extends ThreadPoolExecutor {
    /// For each thread: the [System#nanoTime] at which it began its task, or 0 if it has none.
    private final List<AtomicLong> starts = new CopyOnWriteArrayList<>();

    @SuppressWarnings("ThreadLocalUsage") // The threads are this object's own, and end with it.
    private final ThreadLocal<AtomicLong> start = ThreadLocal.withInitial(() -> {
        AtomicLong own = new AtomicLong();
        starts.add(own);
        return own;
    });

    StoreWorkers(String name, int count) {
        super(
                count,
                count,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name("store-" + name).factory());
    }

    /// For a task of many reads, after each. It then counts as begun now, so only a read that hangs makes it old.
    void noteProgress() {
        start.get().setRelease(System.nanoTime());
    }

    /// When the task began that has run the longest, or 0 if none runs.
    static long oldestTask(Collection<StoreWorkers> pools) {
        return pools.stream()
                .flatMap(pool -> pool.starts.stream())
                .mapToLong(AtomicLong::get)
                .filter(began -> began != 0)
                .min()
                .orElse(0);
    }

    @Override
    protected void beforeExecute(Thread thread, Runnable task) {
        start.get().setRelease(System.nanoTime());
    }

    @Override
    protected void afterExecute(Runnable task, Throwable thrown) {
        start.get().setRelease(0);
    }
}
