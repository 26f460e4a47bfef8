package io.landfall.simulator.world;

import io.landfall.replication.log.PositionNote;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// What outlives a node's process: its disk, the note in its memory, and its wall clock.
public final class Machine {
    /// A copy of the whole disk. It can be restored any number of times.
    public static final class Image {
        private final SimulatedDisk disk;
        private final Rows rows;

        private Image(SimulatedDisk disk, Rows rows) {
            this.disk = disk;
            this.rows = rows;
        }
    }

    final World world;
    private final int node;
    SimulatedDisk disk;
    Rows rows = new Rows();
    PositionNote note = new PositionNote.InMemory();
    int loopCount = 2;
    int segmentBytes = 16 << 10;
    double clockRate = 1;
    long wallSkewMicros;
    int diskSlowness = 1;
    /// A machine without power is silent instead.
    boolean refusesConnections;

    private @Nullable SimulatedProcess process;

    Machine(World world, int node) {
        this.world = world;
        this.node = node;
        this.disk = new SimulatedDisk(world.random());
    }

    public int node() {
        return node;
    }

    /// Takes effect at the next boot.
    public Machine configure(int loops, int logSegmentBytes) {
        loopCount = loops;
        segmentBytes = logSegmentBytes;
        return this;
    }

    /// Starts a process, and returns what the program makes of it. Its log is not yet replayed.
    public <T> T boot(Function<SimulatedProcess, T> program) {
        requireDown();
        disk.repair();
        SimulatedProcess started = new SimulatedProcess(this);
        process = started;
        AtomicReference<T> result = new AtomicReference<>();
        world.watchingForHalts(() -> result.set(program.apply(started)));
        return Objects.requireNonNull(result.get());
    }

    public boolean isUp() {
        return process != null;
    }

    public SimulatedProcess process() {
        return Objects.requireNonNull(process, "the machine is down");
    }

    /// Kills the process. Unsynced writes may be lost or torn, and peers may notice the closed connections.
    public void crash() {
        if (process != null) {
            stop();
            refusesConnections = true;
            world.wires().announceDeath(node);
        }
        if (world.chance(0.7)) {
            disk.loseUnsynced();
        }
    }

    /// Like a crash, but silent, and the note goes too. The next start cannot know that the disk is current.
    public void losePower() {
        stop();
        refusesConnections = false;
        disk.loseUnsynced();
        note = new PositionNote.InMemory();
    }

    /// Also while the process runs. The copy is what a crash would have left.
    public Image copyDisk() {
        Rows copied = rows.copy();
        copied.loseUnflushed(world.random());
        return new Image(disk.copy(), copied);
    }

    public void restoreDisk(Image image) {
        requireDown();
        disk = image.disk.copy();
        rows = image.rows.copy();
    }

    public void wipeDisk() {
        requireDown();
        disk = new SimulatedDisk(world.random());
        rows = new Rows();
    }

    /// The log's folder, for damaging.
    public SimulatedDisk disk() {
        return disk;
    }

    /// Multiplies the time that the log and the store take.
    public void slowDisk(int factor) {
        diskSlowness = factor;
    }

    /// The wall clock jumps, and the monotonic clock goes on at the new rate.
    public void skewClocks(long wallSkewMicros, double rate) {
        this.wallSkewMicros = wallSkewMicros;
        this.clockRate = rate;
        if (process != null) {
            process.setClockRate(rate);
        }
    }

    private void stop() {
        if (process != null) {
            process.end();
            process = null;
            rows.loseUnflushed(world.random());
        }
    }

    private void requireDown() {
        if (process != null) {
            throw new IllegalStateException("node " + node + " is running");
        }
    }
}
