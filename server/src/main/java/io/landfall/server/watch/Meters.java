package io.landfall.server.watch;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.landfall.replication.Groups;
import io.landfall.replication.log.SharedLog;
import io.landfall.server.post.Phase;
import io.landfall.server.post.Post;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.HdrHistogram.Histogram;

/// Adds up the counters that each loop keeps for itself, by visiting the loops when someone asks. Any thread may call.
public final class Meters {
    private final List<Post> posts;
    private final Groups groups;
    private final Histogram syncs = Phase.newHistogram();

    public Meters(List<Post> posts, Groups groups, SharedLog log) {
        this.posts = posts;
        this.groups = groups;
        log.timeSyncs(nanos -> {
            synchronized (syncs) {
                syncs.recordValue(Phase.clamp(NANOSECONDS.toMicros(nanos)));
            }
        });
    }

    public CompletableFuture<Map<String, Long>> counts() {
        return visitLoops(new TreeMap<>(), (post, counts) -> post.marks().addCountsTo(counts));
    }

    public CompletableFuture<Readings> read() {
        Readings empty = Readings.none();
        synchronized (syncs) {
            empty.waitsOf(Phase.FSYNC).add(syncs);
        }
        return visitLoops(empty, (post, readings) -> {
                    post.marks().addCountsTo(readings.counts());
                    readings.waits().forEach(post.marks()::addWaitsTo);
                })
                .thenCombine(
                        groups.lags(), (readings, lags) -> new Readings(readings.counts(), readings.waits(), lags));
    }

    /// One loop after another, so that the result needs no lock.
    <T> CompletableFuture<T> visitLoops(T result, BiConsumer<Post, T> visit) {
        CompletableFuture<Void> visited = CompletableFuture.completedFuture(null);
        for (Post post : posts) {
            visited = visited.thenRunAsync(() -> visit.accept(post, result), post.loop());
        }
        return visited.thenApply(_ -> result);
    }
}
