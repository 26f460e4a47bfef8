package io.landfall.raft.faults;

import io.landfall.raft.harness.Host;
import io.landfall.raft.harness.VirtualTime;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/// What all the parts of one run share.
record World(Host host, Dice dice, Scenario scenario, VirtualTime time, History history) {
    private static final boolean TRACING = Boolean.getBoolean("trace");

    static World of(long seed, Host host) {
        Dice dice = new Dice(seed);
        return new World(host, dice, Scenario.draw(dice), new VirtualTime(), new History(seed));
    }

    /// Runs the task after a delay, unless the faults have ended by then.
    void unlessCalm(long afterMillis, Runnable task) {
        time.after(afterMillis, () -> {
            if (!dice.isCalm()) {
                task.run();
            }
        });
    }

    /// Runs the task again and again at random gaps, until the faults end.
    void repeat(int maxGapMillis, Runnable task) {
        unlessCalm(1L + dice.below(maxGapMillis), () -> {
            task.run();
            repeat(maxGapMillis, task);
        });
    }

    /// Looks at `done` every 100 ms, and stops early after a violation. Returns whether it holds.
    boolean runUntil(long limitMillis, BooleanSupplier done) {
        long endMillis = time.nowMillis() + limitMillis;
        while (time.nowMillis() < endMillis && history.violation().isEmpty() && !done.getAsBoolean()) {
            time.run(Math.min(100, endMillis - time.nowMillis()));
        }
        return done.getAsBoolean();
    }

    void trace(Supplier<String> line) {
        if (TRACING) {
            System.out.println(time.nowMillis() + " " + line.get());
        }
    }
}
