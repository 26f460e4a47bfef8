package io.landfall.replication.loop;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Runs the turns of a node's loops on as few threads as their work needs. A thread that wakes finds its caches cold,
/// which costs as much as dozens of messages. See `journal/one-cycle.md`.
///
/// The sockets' thread goes through a *cycle*. It reads the sockets, gives a turn to each loop that has work, writes
/// once to each peer, and sleeps out the rest of the beat. If the turns would take too long for one thread, it wakes
/// *workers*. Each thread takes whichever turn is left, so a worker that is slow to wake delays nothing. Once turns are
/// long, the workers take them all, and cycles go on without those that are late.
///
/// That saves CPU, but a message waits for a cycle and then for the other loops' turns. So at times the loops
/// [run free][LoopLoad#runsFree]: one that asks for a turn is offered at once to its own worker, and cycles only serve
/// the sockets and the timers. No turn is stranded when they begin to. Setting the pace starts a cycle, which wakes the
/// workers for whatever was offered before, and a node that uses spare cores ends each cycle with nothing offered. See
/// `journal/free-loops.md`.
///
/// Invariant: a loop that has asked for a turn is in exactly one of [#due], [#offered] and a thread's hands.
final class TurnScheduler {
    /// A node with time to spare takes up to this much off the beat that it was given.
    private static final long SHORTENING_NANOS = NettyLoops.USUAL_BEAT.toNanos();

    /// A shorter sleep would take longer than it was meant to.
    private static final long LEAST_SLEEP_NANOS = 50_000;

    /// Once its beat is over, a cycle waits this long for the workers' frames. Later ones leave in the next.
    private static final long WORKERS_AWAITED_NANOS = 300_000;

    private static final long ALL_LOOPS = -1;

    private final class Worker implements Runnable {
        private final int number;
        private final long ownLoop;
        private final Thread thread;
        private volatile boolean isBusy;

        Worker(int number, ThreadFactory threads) {
            this.number = number;
            ownLoop = 1L << (number % loops.size());
            thread = threads.newThread(this);
        }

        /// One that is busy looks for another turn before it sleeps.
        boolean wakeIfIdle() {
            boolean isIdle = !isBusy;
            if (isIdle) {
                LockSupport.unpark(thread);
            }
            return isIdle;
        }

        private long mayTake() {
            return load.runsFree() ? ownLoop | deserted.get() : ALL_LOOPS;
        }

        @Override
        public void run() {
            while (!sockets.isShuttingDown()) {
                isBusy = true;
                takeTurns(number * loops.size() / threadsAtWork, this::mayTake, ownLoop);
                isBusy = false;
                if ((offered.get() & mayTake()) == 0 && !sockets.isShuttingDown()) {
                    LockSupport.park();
                }
            }
        }
    }

    private final EventLoop sockets;
    private final LoopLoad load;
    private final long beatNanos;
    private final List<NettyLoop> loops = new ArrayList<>();
    private final NettyLoop network;
    private final List<Worker> workers = new ArrayList<>();
    private final Runnable cycle = this::cycle;

    // Sets of loops, with a bit for each.
    private final AtomicLong due = new AtomicLong();
    private final AtomicLong offered = new AtomicLong();
    private final AtomicLong awaited = new AtomicLong();

    /// The loops whose own workers are in another's turn, which may be a long one.
    private final AtomicLong deserted = new AtomicLong();

    private volatile boolean isNetworkDue;

    /// Set while a cycle is running or on its way, so that most tasks need not wake a thread.
    private final AtomicBoolean awake = new AtomicBoolean();

    /// Whether the next cycle must not wait for the beat.
    private volatile boolean isHurried;

    private volatile @Nullable Thread sleeper;
    private volatile int threadsAtWork = 1;

    /// Netty holds one timer, for the earliest of all loops'.
    private @Nullable Future<?> alarm;

    /// When it goes off. A cycle follows, which looks at every loop's timers.
    private volatile long alarmNanos = NettyLoop.NEVER;

    private long restedNanos = System.nanoTime();

    /// A lone loop is also the network's, and has no worker, because its machine has no core for another thread.
    TurnScheduler(int count, EventLoop sockets, Duration beat, LoopLoad load) {
        if (count > Long.SIZE) {
            throw new IllegalArgumentException("a node cannot have " + count + " loops");
        }
        this.sockets = sockets;
        this.load = load;
        beatNanos = beat.toNanos();
        for (int index = 0; index < count; index++) {
            loops.add(new NettyLoop(index, sockets, count == 1, beat, load, this));
        }
        network = count == 1 ? loops.getFirst() : new NettyLoop(NettyLoop.NO_INDEX, sockets, true, beat, load, this);
        ThreadFactory threads = new DefaultThreadFactory("loop", true);
        for (int number = 1; count > 1 && number <= count; number++) {
            workers.add(new Worker(number, threads));
        }
        workers.forEach(worker -> worker.thread.start());
    }

    List<NettyLoop> loops() {
        return loops;
    }

    NettyLoop network() {
        return network;
    }

    /// Gives the loop a turn in the next cycle. Any thread may call, but only once until that turn has ended.
    void request(NettyLoop loop) {
        if (loop.index() == NettyLoop.NO_INDEX) {
            isNetworkDue = true;
        } else if (load.runsFree()) {
            offered.addAndGet(1L << loop.index());
            wakeOnlyOwnWorkers(1L << loop.index());
            return;
        } else {
            due.addAndGet(1L << loop.index());
        }
        wake();
    }

    /// Starts the next cycle without waiting for the beat. Any thread may call.
    void hurry() {
        isHurried = true;
        LockSupport.unpark(sleeper);
        wake();
    }

    /// Call once the sockets' thread is shutting down.
    void awaitWorkers(Duration limit) {
        try {
            for (Worker worker : workers) {
                LockSupport.unpark(worker.thread);
                var _ = worker.thread.join(limit);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void wake() {
        if (!awake.get() && awake.compareAndSet(false, true)) {
            try {
                sockets.execute(cycle);
            } catch (RejectedExecutionException _) {
                // The loops have been closed.
            }
        }
    }

    private void cycle() {
        if (sockets.isShuttingDown()) {
            return;
        }
        isHurried = false;
        long now = System.nanoTime();
        for (NettyLoop loop : loops) {
            loop.wakeIfATimerIsDue(now);
        }
        long beat = beatNanos - (long) ((1 - load.beatShare()) * SHORTENING_NANOS);
        boolean isFree = load.runsFree();
        // What a free loop sends waits for the next cycle, so its message meets this thread's beat twice.
        long beatEndNanos = restedNanos + (isFree ? beat / 2 : beat) - LEAST_SLEEP_NANOS;
        long turns = due.getAndSet(0);
        if (isFree) {
            wakeOnlyOwnWorkers(offered.addAndGet(turns));
        } else if (turns != 0) {
            runTurns(turns, load.threadsForCycle(beat, now), beatEndNanos);
        }
        network.wakeIfATimerIsDue(System.nanoTime());
        if (isNetworkDue) {
            isNetworkDue = false;
            network.turn();
        }
        sleepUntil(beatEndNanos);
        rest();
    }

    private void runTurns(long turns, int threads, long beatEndNanos) {
        boolean takesPart = !load.hasCyclesOfWorkers();
        boolean hasAWorkerEach = !takesPart && load.hasHeavyLoop();
        threadsAtWork = hasAWorkerEach ? loops.size() : Math.min(threads, loops.size());
        awaited.set(turns);
        long waiting = offered.addAndGet(turns);
        if (hasAWorkerEach) {
            wakeOwnWorkers(waiting);
        } else {
            wakeIdleWorkers(Math.min(threads, Long.bitCount(waiting)) - (takesPart ? 1 : 0));
        }
        if (takesPart) {
            takeTurns(0, () -> ALL_LOOPS, 0);
        }
        if (awaited.get() != 0) {
            awaitTurns(beatEndNanos);
        }
    }

    private void wakeIdleWorkers(int count) {
        for (int i = 0, missing = count; missing > 0 && i < workers.size(); i++) {
            missing -= workers.get(i).wakeIfIdle() ? 1 : 0;
        }
    }

    /// A loop's own worker is the one that looks at it first. If that has taken another's turn, any will do.
    private void wakeOwnWorkers(long turns) {
        for (long left = turns; left != 0; left &= left - 1) {
            if (!workerOfLowest(left).wakeIfIdle()) {
                wakeIdleWorkers(workers.size());
                return;
            }
        }
    }

    private void wakeOnlyOwnWorkers(long turns) {
        for (long left = turns; left != 0; left &= left - 1) {
            var _ = workerOfLowest(left).wakeIfIdle();
        }
        wakeIdleWorkers(Long.bitCount(turns & deserted.get()));
    }

    private Worker workerOfLowest(long turns) {
        return workers.get(Math.floorMod(Long.numberOfTrailingZeros(turns) - 1, workers.size()));
    }

    /// Each thread looks from its own place on, so that a loop tends to stay with the cache that has its data.
    private void takeTurns(int firstIndex, LongSupplier mayTake, long ownLoop) {
        for (long left; (left = offered.get() & mayTake.getAsLong()) != 0; ) {
            int index = (firstIndex + Long.numberOfTrailingZeros(Long.rotateRight(left, firstIndex))) % Long.SIZE;
            long loop = 1L << index;
            if ((offered.getAndAccumulate(~loop, (all, kept) -> all & kept) & loop) != 0) {
                turn(index, ownLoop & ~loop);
                turnEnded(index);
            }
        }
    }

    private void turn(int index, long desertedLoop) {
        if (desertedLoop == 0) {
            loops.get(index).turn();
        } else {
            deserted.addAndGet(desertedLoop);
            loops.get(index).turn();
            deserted.addAndGet(-desertedLoop);
        }
    }

    private void turnEnded(int index) {
        long loop = 1L << index;
        if (load.runsFree() && (awaited.get() & loop) == 0) {
            // Its frames have woken the sockets' thread by themselves.
            if (loops.get(index).firstTimerNanos() < alarmNanos) {
                hurry();
            }
            return;
        }
        long before = awaited.getAndAccumulate(~loop, (all, kept) -> all & kept);
        if ((before & loop) == 0) {
            // Its cycle has gone on without its frames and its timers.
            hurry();
        } else if (before == loop) {
            LockSupport.unpark(sleeper);
        }
    }

    private void awaitTurns(long beatEndNanos) {
        long now = System.nanoTime();
        long deadline = now + Math.max(beatEndNanos - now, WORKERS_AWAITED_NANOS);
        sleeper = Thread.currentThread();
        for (; awaited.get() != 0 && deadline - now > 0; now = System.nanoTime()) {
            LockSupport.parkNanos(deadline - now);
        }
        sleeper = null;
        awaited.set(0);
        // These wait behind a long turn, and no further cycle may come.
        wakeIdleWorkers(Long.bitCount(offered.get()));
    }

    /// It is deaf to its sockets meanwhile, so that the next cycle has many messages.
    private void sleepUntil(long beatEndNanos) {
        long now = System.nanoTime();
        if (beatEndNanos - now > 0) {
            sleeper = Thread.currentThread();
            for (; !isHurried && beatEndNanos - now > 0; now = System.nanoTime()) {
                LockSupport.parkNanos(beatEndNanos - now);
            }
            sleeper = null;
        }
        restedNanos = now;
    }

    private void rest() {
        if (!hasWork()) {
            setAlarm();
            awake.set(false);
            if (!hasWork() || !awake.compareAndSet(false, true)) {
                return;
            }
        }
        // Netty runs plain tasks for up to a second on end, but it looks at its sockets before it looks at its timers.
        var _ = sockets.schedule(cycle, 0, NANOSECONDS);
    }

    private boolean hasWork() {
        return due.get() != 0 || isNetworkDue || isHurried;
    }

    private void setAlarm() {
        long first = network.firstTimerNanos();
        for (NettyLoop loop : loops) {
            first = Math.min(first, loop.firstTimerNanos());
        }
        if (alarmNanos <= first) {
            return;
        }
        if (alarm != null) {
            alarm.cancel(false);
        }
        alarmNanos = first;
        alarm = sockets.schedule(this::onAlarm, first - System.nanoTime(), NANOSECONDS);
    }

    private void onAlarm() {
        alarm = null;
        alarmNanos = NettyLoop.NEVER;
        wake();
    }
}
