package io.landfall.server.monitoring;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.landfall.api.HopsRequest;
import io.landfall.api.HopsResponse;
import io.landfall.replication.Groups;
import io.landfall.replication.log.SharedLog;
import io.landfall.server.messaging.LoopServices;
import io.landfall.server.metrics.HopTracer;
import io.landfall.server.metrics.LatencyPhase;
import io.landfall.server.metrics.MetricsSnapshot;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.HdrHistogram.Histogram;

/// Adds up the counters that each loop keeps for itself, by visiting the loops when someone asks. Any thread may call.
public final class MetricsCollector {
    private final List<LoopServices> loops;
    private final Groups groups;
    private final Histogram syncs = LatencyPhase.newHistogram();

    public MetricsCollector(List<LoopServices> loops, Groups groups, SharedLog log) {
        this.loops = loops;
        this.groups = groups;
        log.timeSyncs(nanos -> {
            synchronized (syncs) {
                syncs.recordValue(LatencyPhase.clamp(NANOSECONDS.toMicros(nanos)));
            }
        });
    }

    public CompletableFuture<Map<String, Long>> counts() {
        return visitLoops(new TreeMap<>(), (services, counts) -> {
            services.metrics().addCountsTo(counts);
            services.bus().addCountsTo(counts);
        });
    }

    public CompletableFuture<MetricsSnapshot> read() {
        MetricsSnapshot empty = MetricsSnapshot.none();
        synchronized (syncs) {
            empty.waitsOf(LatencyPhase.FSYNC).add(syncs);
        }
        return visitLoops(empty, (services, readings) -> {
                    services.metrics().addCountsTo(readings.counts());
                    readings.waits().forEach(services.metrics()::addWaitsTo);
                })
                .thenCombine(
                        groups.lags(),
                        (readings, lags) -> new MetricsSnapshot(readings.counts(), readings.waits(), lags));
    }

    public CompletableFuture<HopsResponse> hops(HopsRequest request) {
        var found =
                HopsResponse.newBuilder().setClockNanos(loops.getFirst().loop().nanoTime());
        int page = request.getPage();
        int pages = loops.size() * HopTracer.PAGES;
        if (request.getClockOnly() || Integer.compareUnsigned(page, pages) >= 0) {
            return CompletableFuture.completedFuture(found.build());
        }
        LoopServices services = loops.get(page / HopTracer.PAGES);
        return CompletableFuture.supplyAsync(
                () -> found.addAllHops(services.bus().hops().page(page % HopTracer.PAGES))
                        .setMore(page + 1 < pages)
                        .build(),
                services.loop());
    }

    /// One loop after another, so that the result needs no lock.
    <T> CompletableFuture<T> visitLoops(T result, BiConsumer<LoopServices, T> visit) {
        CompletableFuture<Void> visited = CompletableFuture.completedFuture(null);
        for (LoopServices services : loops) {
            visited = visited.thenRunAsync(() -> visit.accept(services, result), services.loop());
        }
        return visited.thenApply(_ -> result);
    }
}
