package io.landfall.server.monitoring;

import io.landfall.replication.loop.Loop;
import java.util.Comparator;
import java.util.PriorityQueue;

/// One loop for every node of a test, on a clock that moves only when nothing is left to do.
public final class ManualLoop implements Loop {
    private record Task(long atNanos, long order, Runnable work) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::atNanos).thenComparingLong(Task::order));
    private long nowNanos;
    private long made;

    public void run(long nanos) {
        long end = nowNanos + nanos;
        while (!tasks.isEmpty() && tasks.element().atNanos <= end) {
            Task task = tasks.remove();
            nowNanos = task.atNanos;
            task.work.run();
        }
        nowNanos = end;
    }

    boolean isIdle() {
        return tasks.isEmpty();
    }

    @Override
    public int index() {
        return 0;
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        tasks.add(new Task(nowNanos + delayNanos, made++, task));
    }

    @Override
    public void afterTurn(Runnable task) {
        execute(task);
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }
}
