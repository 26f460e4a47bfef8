package io.landfall.simulator.world;

import io.landfall.replication.log.FileSharedLog;
import io.landfall.replication.log.SharedLog;
import io.landfall.replication.loop.Halt;
import io.landfall.replication.loop.Loop;
import io.landfall.replication.net.Network;
import io.landfall.storage.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/// One run of a node, from boot to crash. Nothing of it runs while it is paused, or once it has ended.
public final class SimulatedProcess {
    /// 1 January 2027.
    private static final long EPOCH_MICROS = 1_798_761_600_000_000L;

    private final Machine machine;
    private final World world;
    private double clockRate;
    private long clockOriginNanos;
    private final List<SimulatedLoop> loops = new ArrayList<>();
    private final SimulatedNetwork network;
    private final SharedLog log;
    private final Store store;

    private final Queue<Runnable> heldByPause = new ArrayDeque<>();
    private final List<Runnable> mourners = new ArrayList<>();
    private long resumedNanos = -1;
    private boolean paused;
    private boolean ended;

    SimulatedProcess(Machine machine) {
        this.machine = machine;
        this.world = machine.world;
        this.clockRate = machine.clockRate;
        this.clockOriginNanos = world.random().nextLong(1L << 50);
        for (int index = 0; index < machine.loopCount; index++) {
            loops.add(new SimulatedLoop(world, this, index));
        }
        network = new SimulatedNetwork(world.wires(), machine.node(), loops);
        log = new FileSharedLog(machine.disk, machine.note, new LogWorkers(), random(), machine.segmentBytes);
        store = new SimulatedStore(world, this, machine.rows);
    }

    public List<Loop> loops() {
        return List.copyOf(loops);
    }

    public Network network() {
        return network;
    }

    /// The production log, on the simulated disk.
    public SharedLog log() {
        return log;
    }

    public Store store() {
        return store;
    }

    public long wallMicros() {
        return EPOCH_MICROS + machine.wallSkewMicros + world.nowNanos() / 1000;
    }

    /// A new generator, seeded from the world.
    public RandomGenerator random() {
        return new SplittableRandom(world.random().nextLong());
    }

    /// Freezes the process, while its clocks run on and messages pile up.
    public void pause() {
        paused = true;
    }

    public void resume() {
        resumedNanos = paused ? world.nowNanos() : resumedNanos;
        paused = false;
        while (!heldByPause.isEmpty()) {
            run(heldByPause.remove());
        }
    }

    public boolean isPaused() {
        return paused;
    }

    public boolean wasPausedSince(long trueNanos) {
        return paused || resumedNanos >= trueNanos;
    }

    public boolean hasEnded() {
        return ended;
    }

    public void whenEnded(Runnable task) {
        mourners.add(task);
    }

    /// Runs the task within this process, after that much true time.
    public void after(long delayNanos, Runnable task) {
        world.after(delayNanos, () -> run(task));
    }

    SimulatedNetwork endpoint() {
        return network;
    }

    void setClockRate(double rate) {
        long now = nanoTime();
        clockRate = rate;
        clockOriginNanos += now - nanoTime();
    }

    long nanoTime() {
        return clockOriginNanos + (long) (world.nowNanos() * clockRate);
    }

    /// The true time in which this process's clock advances by at least that much.
    long trueNanos(long clockNanos) {
        return (long) (Math.min(clockNanos, 1L << 60) / clockRate) + 2;
    }

    /// How long one piece of work on the disk takes: usually little, sometimes a lot.
    long diskNanos() {
        long most = world.chance(0.02) ? 20_000_000 : 600_000;
        return world.random().nextLong(20_000, most) * machine.diskSlowness;
    }

    void end() {
        ended = true;
        heldByPause.clear();
        log.close();
        network.close();
        mourners.forEach(Runnable::run);
    }

    private void run(Runnable task) {
        if (ended) {
            return;
        }
        if (paused) {
            heldByPause.add(task);
            return;
        }
        try {
            task.run();
        } catch (Halt.Halted halted) {
            if (!machine.disk.hasFailed()) {
                throw halted;
            }
            world.excuseHalt();
            machine.crash();
        }
    }

    private final class LogWorkers implements FileSharedLog.Workers {
        @Override
        public Executor writer() {
            return background();
        }

        @Override
        public Executor background() {
            return task -> after(diskNanos(), task);
        }
    }
}
