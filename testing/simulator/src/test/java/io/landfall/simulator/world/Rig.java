package io.landfall.simulator.world;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.loop.Loop;
import io.landfall.replication.loop.NettyLoops;
import io.landfall.storage.RocksStore;
import io.landfall.storage.Store;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// A loop and a store, real or simulated, so that one test can run on both. The test's own thread is "another
/// thread".
interface Rig extends AutoCloseable {
    enum Kind {
        REAL,
        SIMULATED;

        Rig open(Path folder) {
            return this == REAL ? new Real(folder) : new Simulated();
        }
    }

    Loop loop();

    Store store();

    void await(BooleanSupplier condition);

    /// Now and then keeps the calling thread from its core for a moment. A simulated one needs no help with that.
    void dawdle();

    /// Ends the process without warning, and starts it again.
    void crash();

    @Override
    void close();

    default <T> T await(CompletableFuture<T> future) {
        await(future::isDone);
        return future.join();
    }

    /// Runs a race many times on each kind, and requires the simulation to show every result that the real
    /// thing did.
    static void assertSimulationAllowsAllThatReallyHappens(Path folder, Function<Rig, Collection<String>> race) {
        assertThat(results(Kind.SIMULATED, folder, 20_000, race)).containsAll(results(Kind.REAL, folder, 600, race));
    }

    private static Set<String> results(Kind kind, Path folder, int runs, Function<Rig, Collection<String>> race) {
        Set<String> results = new TreeSet<>();
        try (Rig rig = kind.open(folder)) {
            for (int run = 0; run < runs; run++) {
                results.add(String.join(", ", race.apply(rig)));
            }
        }
        return results;
    }

    final class Real implements Rig {
        private final NettyLoops loops = new NettyLoops(1, NettyLoops.USUAL_BEAT);
        private final Path folder;
        private @Nullable Store store;

        Real(Path folder) {
            this.folder = folder;
        }

        @Override
        public Loop loop() {
            return loops.get(0);
        }

        @Override
        public synchronized Store store() {
            if (store == null) {
                store = RocksStore.open(folder, _ -> {});
            }
            return store;
        }

        @Override
        public void await(BooleanSupplier condition) {
            while (!condition.getAsBoolean() && !Thread.currentThread().isInterrupted()) {
                LockSupport.parkNanos(20_000);
            }
        }

        @Override
        public void dawdle() {
            if (ThreadLocalRandom.current().nextBoolean()) {
                LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(1_500_000));
            }
        }

        @Override
        public synchronized void crash() {
            if (store != null) {
                store.close();
                store = null;
            }
        }

        @Override
        public void close() {
            loops.close();
            crash();
        }
    }

    final class Simulated implements Rig {
        private final World world = new World(1);
        private final Machine machine = world.addMachine(0).configure(1, 1000);
        private SimulatedProcess process = machine.boot(started -> started);

        @Override
        public Loop loop() {
            return process.loops().getFirst();
        }

        @Override
        public Store store() {
            return process.store();
        }

        @Override
        public void await(BooleanSupplier condition) {
            assertThat(world.runUntil(condition, Duration.ofMinutes(1))).isTrue();
        }

        @Override
        public void dawdle() {}

        @Override
        public void crash() {
            machine.crash();
            process = machine.boot(started -> started);
        }

        @Override
        public void close() {
            machine.losePower();
        }
    }
}
