package io.landfall.server;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.landfall.core.directory.Catalog;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToDirectory;
import io.landfall.core.model.TrafficSample;
import io.landfall.core.runtime.TrafficSampler;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.server.messaging.MessageBus;
import java.util.List;
import java.util.function.Supplier;

/// Sends the directory a sample of the transactions that this node has coordinated, once a period. A cluster of one
/// cell has nothing to place, and takes none.
final class TrafficReporter {
    /// In a period, from all nodes together.
    private static final int SAMPLES_OF_A_CLUSTER = 8_000;

    /// Halving a smaller sample would too often leave nothing.
    private static final int FEWEST_OF_A_LOOP = 8;

    private static final int FEWEST_NODES = 10;

    private final MessageBus bus;
    private final Supplier<Catalog> catalog;
    private final List<TrafficSampler> samplers;
    private final long periodNanos;
    private long takenNanos;

    TrafficReporter(MessageBus bus, Supplier<Catalog> catalog, List<TrafficSampler> samplers, long periodNanos) {
        this.bus = bus;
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
        if (!samples.isEmpty()) {
            int millis = Math.clamp(NANOSECONDS.toMillis(now - takenNanos), 1, Integer.MAX_VALUE);
            bus.send(Catalog.DIRECTORY, new ReplyAddress(bus.self(), -1, 0), new ToDirectory.Traffic(millis, samples));
        }
        takenNanos = now;
        bus.loop().schedule(periodNanos, this::report);
    }

    private int roomOfALoop(Catalog known) {
        int nodes = (int) known.nodes().stream().filter(node -> !node.retired()).count();
        return nodes < FEWEST_NODES || known.clusterVersion() < ClusterVersion.GATHERINGS
                ? 0
                : Math.max(FEWEST_OF_A_LOOP, SAMPLES_OF_A_CLUSTER / nodes / samplers.size());
    }
}
