package io.landfall.replication.loop;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/// A [Loop] on Netty's threads. The one that has the sockets reads them between turns.
///
/// A loop has a thread of its own, and borrows that of the sockets while the [LoopLoad] is light. It has at most one
/// turn running or on its way, and the flag that ensures this also shows each turn what the last one wrote.
public final class NettyLoop implements Loop {
    /// After this long a turn puts off the tasks that it has made itself, so that its messages leave and sockets are
    /// read.
    private static final long TURN_NANOS = 2_000_000;

    /// A loop with time to spare takes up to this much off the beat that it was given.
    private static final long SHORTENING_NANOS = 1_000_000;

    /// A shorter sleep would take longer than it was meant to.
    private static final long LEAST_SLEEP_NANOS = 50_000;

    private static final int TASKS_PER_CLOCK_READ = 16;

    private record Timer(long dueNanos, long sequence, Runnable task) implements Comparable<Timer> {
        @Override
        public int compareTo(Timer other) {
            return dueNanos != other.dueNanos
                    ? Long.compare(dueNanos, other.dueNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }

    private final int index;
    private final long beatNanos;
    private final EventLoop thread;
    private final EventLoop threadWhenLight;
    private final boolean hasSockets;
    private final LoopLoad load;
    private final Runnable turn = this::turn;
    private final Runnable onAlarm = () -> execute(this::forgetAlarm);

    /// The thread that is in a turn. Another thread may read an old value, but never one that names itself.
    private @Nullable Thread turning;

    private final Queue<Runnable> fromOtherThreads = new ConcurrentLinkedQueue<>();
    /// Set while a turn is running or on its way, so that most tasks need not wake the thread.
    private final AtomicBoolean awake = new AtomicBoolean();

    private final Queue<Runnable> ready = new ArrayDeque<>();
    private final Queue<Runnable> after = new ArrayDeque<>();
    private final Queue<Runnable> closing = new ArrayDeque<>();
    private final Queue<Runnable> last = new ArrayDeque<>();

    private final Queue<Timer> timers = new PriorityQueue<>();
    private long timersMade;
    /// Netty holds one timer, for the earliest of ours.
    private @Nullable Future<?> alarm;

    private long alarmNanos;
    private long dueNanos;
    private long lastTurnEndNanos = System.nanoTime();

    NettyLoop(int index, EventLoop thread, EventLoop socketThread, Duration beat, LoopLoad load) {
        beatNanos = beat.toNanos();
        this.index = index;
        this.thread = thread;
        this.load = load;
        // Loops that sleep between turns cannot share a thread.
        threadWhenLight = beatNanos > SHORTENING_NANOS ? thread : socketThread;
        hasSockets = thread.equals(socketThread);
    }

    public EventLoop eventLoop() {
        return thread;
    }

    /// Whether the caller is one of this loop's tasks.
    public boolean isInTurn() {
        return Thread.currentThread().equals(turning);
    }

    @Override
    public int index() {
        return index;
    }

    @Override
    public void execute(Runnable task) {
        (isOnLoop() ? ready : fromOtherThreads).add(task);
        wake();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        requireOwnThread();
        timers.add(new Timer(nanoTime() + Math.min(delayNanos, Long.MAX_VALUE / 2), timersMade++, task));
        wake();
    }

    @Override
    public void afterTurn(Runnable task) {
        requireOwnThread();
        after.add(task);
        wake();
    }

    @Override
    public void beforeSending(Runnable task) {
        requireOwnThread();
        closing.add(task);
        wake();
    }

    /// Runs the task as the last thing in this turn, after those of [#afterTurn]. For writing to sockets.
    public void atTurnEnd(Runnable task) {
        requireOwnThread();
        last.add(task);
        wake();
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public long beatNanos() {
        return beatNanos;
    }

    @Override
    public long hasteNanos(long mostNanos, double easyStrain, double fullStrain) {
        double ease = Math.clamp((fullStrain - load.share()) / (fullStrain - easyStrain), 0, 1);
        return (long) (ease * mostNanos);
    }

    @Override
    public double strain() {
        return load.share();
    }

    private boolean isOnLoop() {
        return isInTurn() || (hasSockets && thread.inEventLoop());
    }

    private EventLoop nextThread() {
        return load.isLight() ? threadWhenLight : thread;
    }

    private void requireOwnThread() {
        if (!isOnLoop()) {
            throw new IllegalStateException("called from " + Thread.currentThread() + ", not from loop " + index);
        }
    }

    private void wake() {
        if (!awake.get() && awake.compareAndSet(false, true)) {
            dueNanos = nanoTime();
            try {
                EventLoop next = nextThread();
                // Loops that woke each other on a borrowed thread would otherwise keep it from its sockets.
                if (!hasSockets && next.inEventLoop()) {
                    turnAfterSockets(next);
                } else {
                    next.execute(turn);
                }
            } catch (RejectedExecutionException closed) {
                fromOtherThreads.clear();
            }
        }
    }

    private void turn() {
        if (threadWhenLight.isShuttingDown()) {
            return;
        }
        try {
            turning = Thread.currentThread();
            long start = nanoTime();
            collect(start);
            // All that was waiting runs, however long that takes. Sockets are read without limit, so a limit here would
            // starve these tasks just when the loop is busiest, and keep its turns too short to batch.
            runPresent(ready);
            do {
                runReady(start + TURN_NANOS);
                runPresent(after);
            } while (!(ready.isEmpty() && after.isEmpty()) && nanoTime() - start < TURN_NANOS);
            runPresent(closing);
            runPresent(last);
            if (index >= 0) {
                load.addTurn(dueNanos, start, nanoTime());
            }
            linger();
            rest();
        } catch (Throwable failure) {
            if (failure instanceof RejectedExecutionException && threadWhenLight.isShuttingDown()) {
                return;
            }
            throw Halt.because("a task on loop " + index + " failed. This is a bug; restart the node", failure);
        }
    }

    /// A busy loop sleeps out the rest of its beat, deaf to its sockets. Waking a thread and sending a frame each cost
    /// far more than a message does, so the next turn should have many.
    private void linger() {
        // The load may have changed during the turn, and no loop sleeps on a thread that it has borrowed.
        double share = thread.inEventLoop() ? load.beatShare() : 0;
        long beat = beatNanos - (long) ((1 - share) * SHORTENING_NANOS);
        // Each message passes the sockets' own loop twice, and a turn there is cheap.
        beat = index < 0 ? beat / 2 : beat;
        long rest = lastTurnEndNanos + beat - nanoTime() - LEAST_SLEEP_NANOS;
        if (rest > 0 && ready.isEmpty() && after.isEmpty()) {
            LockSupport.parkNanos(rest);
        }
        lastTurnEndNanos = nanoTime();
    }

    private void collect(long now) {
        for (Runnable task = fromOtherThreads.poll(); task != null; task = fromOtherThreads.poll()) {
            ready.add(task);
        }
        for (Timer timer = timers.peek(); timer != null && timer.dueNanos <= now; timer = timers.peek()) {
            ready.add(timers.remove().task);
        }
    }

    private void runReady(long deadlineNanos) {
        for (int count = 1; !ready.isEmpty(); count++) {
            ready.remove().run();
            if (count % TASKS_PER_CLOCK_READ == 0 && nanoTime() > deadlineNanos) {
                return;
            }
        }
    }

    private static void runPresent(Queue<Runnable> tasks) {
        for (int left = tasks.size(); left > 0; left--) {
            tasks.remove().run();
        }
    }

    private void rest() {
        boolean isIdle = ready.isEmpty() && after.isEmpty() && closing.isEmpty() && last.isEmpty();
        if (isIdle) {
            setAlarm();
        }
        turning = null;
        // From here on another thread may be in the next turn.
        awake.set(false);
        if (!(isIdle && fromOtherThreads.isEmpty()) && awake.compareAndSet(false, true)) {
            dueNanos = nanoTime();
            turnAfterSockets(nextThread());
        }
    }

    /// Netty runs plain tasks for up to a second on end, but it looks at its sockets before it looks at its timers.
    private void turnAfterSockets(EventLoop next) {
        var _ = next.schedule(turn, 0, NANOSECONDS);
    }

    private void setAlarm() {
        Timer first = timers.peek();
        if (first == null || (alarm != null && alarmNanos <= first.dueNanos)) {
            return;
        }
        if (alarm != null) {
            alarm.cancel(false);
        }
        alarmNanos = first.dueNanos;
        alarm = nextThread().schedule(onAlarm, alarmNanos - nanoTime(), NANOSECONDS);
    }

    private void forgetAlarm() {
        alarm = null;
    }
}
