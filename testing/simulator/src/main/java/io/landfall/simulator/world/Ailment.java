package io.landfall.simulator.world;

import java.time.Duration;
import java.util.List;

/// A way in which a machine is sick: it goes on working, and far more slowly than its peers.
public enum Ailment {
    LATE,
    LOSSY,
    SHORT_OF_CPU,
    SLOW_LOG;

    public void strike(World world, Machine machine, List<Integer> sites) {
        switch (this) {
            case LATE -> sites.forEach(to -> world.wires().delay(machine.node(), to, Duration.ofMillis(100)));
            case LOSSY -> sites.forEach(to -> world.wires().lose(machine.node(), to, 0.05));
            case SHORT_OF_CPU -> machine.starve(Duration.ofMillis(60));
            case SLOW_LOG -> machine.delayLog(Duration.ofMillis(200));
        }
    }

    /// Ends all of them.
    public static void cure(World world, Machine machine, List<Integer> sites) {
        for (int to : sites) {
            world.wires().delay(machine.node(), to, Duration.ZERO);
            world.wires().lose(machine.node(), to, 0);
        }
        machine.starve(Duration.ZERO);
        machine.delayLog(Duration.ZERO);
    }
}
