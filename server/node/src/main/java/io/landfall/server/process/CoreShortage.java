package io.landfall.server.process;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleConsumer;
import java.util.function.DoubleSupplier;

/// Says how short of cores the machine or the container is, from 0 to 1. A beat only saves CPU, so the loops take that
/// share of it. See `journal/beat-when-busy.md`. Packets are thinned out by it too.
final class CoreShortage {
    private static final Duration PERIOD = Duration.ofMillis(250);

    /// Threads begin to wait for a core well before all cores are busy.
    private static final double EASY_LOAD = 0.6;

    private static final double FULL_LOAD = 0.85;

    /// Reading the machine's load takes a millisecond, which would be much of what a node this idle uses.
    private static final double IDLE_LOAD = 0.05;

    private CoreShortage() {}

    /// @param stolenShare of the CPU time that the machine has lately wanted
    /// @param forBeat is told the shortage of all the cores. Sleeping does not win stolen time back
    /// @param forPackets is told that of the time which the host has left
    static void watch(DoubleSupplier stolenShare, DoubleConsumer forBeat, DoubleConsumer forPackets) {
        Thread.ofPlatform().daemon().name("core-watch").start(() -> {
            OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
            double shortage = 1;
            double withSteal = 1;
            while (true) {
                long startNanos = System.nanoTime();
                long usedNanos = system.getProcessCpuTime();
                LockSupport.parkNanos(PERIOD.toNanos());
                // The process may be confined to a few cores of an idle machine.
                double own = (double) (system.getProcessCpuTime() - usedNanos)
                        / (System.nanoTime() - startNanos)
                        / system.getAvailableProcessors();
                double load = own < IDLE_LOAD ? own : Math.max(own, system.getCpuLoad());
                shortage = next(shortage, load);
                withSteal = next(withSteal, load / (1 - stolenShare.getAsDouble()));
                forBeat.accept(shortage);
                forPackets.accept(withSteal);
            }
        });
    }

    /// It goes halfway, since a beat lowers the load that called for it.
    ///
    /// @param load the share of the cores that was busy. One that makes no sense counts as full
    static double next(double shortage, double load) {
        double latest = load >= 0 ? Math.clamp((load - EASY_LOAD) / (FULL_LOAD - EASY_LOAD), 0, 1) : 1;
        return (shortage + latest) / 2;
    }
}
