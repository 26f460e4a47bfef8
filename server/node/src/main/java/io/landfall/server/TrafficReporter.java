package io.landfall.server;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.landfall.core.directory.Catalog;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToDirectory;
import io.landfall.core.model.TrafficSample;
import io.landfall.core.runtime.TrafficSampler;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.server.messaging.MessageBus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/// Sends the directory a sample of the transactions that this node has coordinated, once a period. A cluster of one
/// cell has nothing to place, and takes none.
///
/// The directory logs no sample, and on busy hosts its leader changes more often than once a minute. So a new leader is
/// sent the recent ones again.
final class TrafficReporter {
    /// In a period, from all nodes together.
    private static final int SAMPLES_OF_A_CLUSTER = 8_000;

    /// Halving a smaller sample would too often leave nothing.
    private static final int FEWEST_OF_A_LOOP = 8;

    private static final int FEWEST_NODES = 10;

    private record Taken(long endNanos, int millis, List<TrafficSample> samples) {}

    private final MessageBus bus;
    private final Supplier<Catalog> catalog;
    private final List<TrafficSampler> samplers;
    private final long periodNanos;
    private final IntSupplier leaderVersion;
    private final Deque<Taken> recent = new ArrayDeque<>();
    private long takenNanos;
    private int toldVersion;

    /// @param leaderVersion changes when this node hears of another leader of the directory
    TrafficReporter(
            MessageBus bus,
            IntSupplier leaderVersion,
            Supplier<Catalog> catalog,
            List<TrafficSampler> samplers,
            long periodNanos) {
        this.bus = bus;
        this.leaderVersion = leaderVersion;
        this.catalog = catalog;
        this.samplers = samplers;
        this.periodNanos = periodNanos;
    }

    void start() {
        bus.loop().execute(this::report);
    }

    private void report() {
        int room = roomOfALoop(catalog.get());
        List<TrafficSample> samples =
                samplers.stream().flatMap(each -> each.take(room).stream()).toList();
        long now = bus.loop().nanoTime();
        recent.removeIf(each -> now - each.endNanos > ToDirectory.Traffic.PERIODS_KEPT * periodNanos);
        if (toldVersion != leaderVersion.getAsInt()) {
            toldVersion = leaderVersion.getAsInt();
            recent.forEach(each -> send(each, now));
        }
        if (!samples.isEmpty()) {
            recent.add(new Taken(now, Math.max(1, millis(now - takenNanos)), samples));
            send(recent.getLast(), now);
        }
        takenNanos = now;
        bus.loop().schedule(periodNanos, this::report);
    }

    private void send(Taken taken, long nowNanos) {
        bus.send(
                Catalog.DIRECTORY,
                new ReplyAddress(bus.self(), -1, 0),
                new ToDirectory.Traffic(millis(nowNanos - taken.endNanos), taken.millis, taken.samples));
    }

    private static int millis(long nanos) {
        return Math.clamp(NANOSECONDS.toMillis(nanos), 0, Integer.MAX_VALUE);
    }

    private int roomOfALoop(Catalog known) {
        int nodes = (int) known.nodes().stream().filter(node -> !node.retired()).count();
        return nodes < FEWEST_NODES || known.clusterVersion() < ClusterVersion.GATHERINGS
                ? 0
                : Math.max(FEWEST_OF_A_LOOP, SAMPLES_OF_A_CLUSTER / nodes / samplers.size());
    }
}
