package io.landfall.server.process;

import com.sun.management.OperatingSystemMXBean;
import io.landfall.replication.loop.NettyLoops;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleConsumer;

/// Says how short of cores the machine or the container is, from 0 to 1. A beat only saves CPU, so the loops take that
/// share of it. See `journal/beat-when-busy.md`. Packets are thinned out by it too.
final class CoreShortage {
    private static final Duration PERIOD = Duration.ofMillis(250);

    /// Threads begin to wait for a core well before all cores are busy.
    private static final double EASY_LOAD = 0.6;

    private static final double FULL_LOAD = 0.85;

    /// Reading the machine's load takes a millisecond, which would be much of what a node this idle uses.
    private static final double IDLE_LOAD = 0.05;

    /// The nodes of a cluster on one machine all leave their beats at once, and their callers get more to do too.
    private static final double WEIGHT_OF_A_SHARED_LOAD = 1.5;

    /// On a smaller machine the core that free loops take is one that the sockets and the API need.
    private static final int LEAST_CORES_FOR_FREE_LOOPS = 8;

    private double shortage = 1;

    private CoreShortage() {}

    /// Sleeping wins no stolen time back, so only the packets count that as used.
    static void watchOwnMachine(NettyLoops loops, DoubleConsumer forPackets) {
        CoreShortage ofAll = new CoreShortage();
        CoreShortage ofTheUnstolen = new CoreShortage();
        if (Runtime.getRuntime().availableProcessors() >= LEAST_CORES_FOR_FREE_LOOPS) {
            loops.useSpareCores();
        }
        watch(load -> {
            loops.setCoreShortage(ofAll.after(load));
            forPackets.accept(ofTheUnstolen.after(load / (1 - loops.network().stolenShare())));
        });
    }

    /// See `journal/one-machine.md`.
    static void watchSharedMachine(NettyLoops loops) {
        CoreShortage shared = new CoreShortage();
        watch(load -> loops.setCoreShortage(shared.after(WEIGHT_OF_A_SHARED_LOAD * load)));
    }

    private static void watch(DoubleConsumer loads) {
        Thread.ofPlatform().daemon().name("core-watch").start(() -> {
            OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
            while (true) {
                long startNanos = System.nanoTime();
                long usedNanos = system.getProcessCpuTime();
                LockSupport.parkNanos(PERIOD.toNanos());
                // The process may be confined to a few cores of an idle machine.
                double own = (double) (system.getProcessCpuTime() - usedNanos)
                        / (System.nanoTime() - startNanos)
                        / system.getAvailableProcessors();
                loads.accept(own < IDLE_LOAD ? own : Math.max(own, system.getCpuLoad()));
            }
        });
    }

    private double after(double load) {
        shortage = next(shortage, load);
        return shortage;
    }

    /// It goes halfway, since a beat lowers the load that called for it.
    ///
    /// @param load the share of the cores that was busy. One that makes no sense counts as full
    static double next(double shortage, double load) {
        double latest = load >= 0 ? Math.clamp((load - EASY_LOAD) / (FULL_LOAD - EASY_LOAD), 0, 1) : 1;
        return (shortage + latest) / 2;
    }
}
