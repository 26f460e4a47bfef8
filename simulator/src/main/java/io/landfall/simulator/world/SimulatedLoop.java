package io.landfall.simulator.world;

import io.landfall.replication.loop.Loop;
import java.util.ArrayDeque;
import java.util.Queue;

/// Each turn is one event, a little after its first task arrives, so that work batches as it does on a busy thread.
final class SimulatedLoop implements Loop {
    private static final int MAX_TASKS_PER_TURN = 1000;

    private final World world;
    private final SimulatedProcess process;
    private final int index;
    private final Queue<Runnable> ready = new ArrayDeque<>();
    private final Queue<Runnable> after = new ArrayDeque<>();
    private final Queue<Runnable> last = new ArrayDeque<>();
    private boolean awake;

    SimulatedLoop(World world, SimulatedProcess process, int index) {
        this.world = world;
        this.process = process;
        this.index = index;
    }

    @Override
    public int index() {
        return index;
    }

    @Override
    public void execute(Runnable task) {
        ready.add(task);
        wake();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        executeAt(nanoTime() + Math.min(delayNanos, 1L << 60), task);
    }

    /// Looks at the clock again when the time comes, since its rate may have changed.
    private void executeAt(long dueNanos, Runnable task) {
        process.after(process.trueNanos(dueNanos - nanoTime()), () -> {
            if (nanoTime() < dueNanos) {
                executeAt(dueNanos, task);
            } else {
                execute(task);
            }
        });
    }

    @Override
    public void afterTurn(Runnable task) {
        after.add(task);
        wake();
    }

    void atTurnEnd(Runnable task) {
        last.add(task);
        wake();
    }

    @Override
    public long nanoTime() {
        return process.nanoTime();
    }

    private void wake() {
        if (!awake) {
            awake = true;
            process.after(world.random().nextLong(5_000, world.chance(0.01) ? 10_000_000 : 200_000), this::turn);
        }
    }

    private void turn() {
        // A real turn is cut short when it runs out of time, which can happen after any task.
        int budget = world.chance(0.05) ? world.random().nextInt(1, 8) : MAX_TASKS_PER_TURN;
        do {
            while (!ready.isEmpty() && budget-- > 0) {
                ready.remove().run();
            }
            runPresent(after);
        } while (!(ready.isEmpty() && after.isEmpty()) && budget-- > 0);
        runPresent(last);
        awake = false;
        if (!(ready.isEmpty() && after.isEmpty() && last.isEmpty())) {
            wake();
        }
    }

    private static void runPresent(Queue<Runnable> tasks) {
        for (int left = tasks.size(); left > 0; left--) {
            tasks.remove().run();
        }
    }
}
