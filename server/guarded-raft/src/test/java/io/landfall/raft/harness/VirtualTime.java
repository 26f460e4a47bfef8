package io.landfall.raft.harness;

import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/// A clock and its timers, on one thread. Timers that are due together run in the order they were set.
public final class VirtualTime {
    private record Timer(long dueMillis, long order, Runnable task) implements Comparable<Timer> {
        @Override
        public int compareTo(Timer other) {
            return dueMillis != other.dueMillis
                    ? Long.compare(dueMillis, other.dueMillis)
                    : Long.compare(order, other.order);
        }
    }

    /// MicroRaft reads "no heartbeat yet" as time zero, so its clock must start well after that.
    private static final long ORIGIN_MILLIS = 1_000_000;

    private final Queue<Timer> timers = new PriorityQueue<>();
    private long nowMillis;
    private long timersSet;

    public long nowMillis() {
        return nowMillis;
    }

    public Clock clock() {
        InstantSource source = () -> Instant.ofEpochMilli(ORIGIN_MILLIS + nowMillis);
        return source.withZone(ZoneOffset.UTC);
    }

    public void after(long millis, Runnable task) {
        timers.add(new Timer(nowMillis + millis, timersSet++, task));
    }

    public void run(long millis) {
        runUntil(millis, () -> false);
    }

    /// Stops at the first moment between two timers at which `done` holds. Returns false if time ran out instead.
    public boolean runUntil(long limitMillis, BooleanSupplier done) {
        long endMillis = nowMillis + limitMillis;
        while (!done.getAsBoolean()) {
            if (nowMillis == endMillis || timers.isEmpty() || timers.element().dueMillis > endMillis) {
                nowMillis = endMillis;
                return false;
            }
            Timer timer = timers.remove();
            nowMillis = timer.dueMillis;
            timer.task.run();
        }
        return true;
    }
}
