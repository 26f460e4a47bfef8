package io.landfall.bench.verify;

import io.landfall.api.Change;
import io.landfall.api.ChangesRequest;
import io.landfall.api.ChangesResponse;
import io.landfall.api.Entry;
import io.landfall.api.ScanRequest;
import io.landfall.api.ScanResponse;
import io.landfall.client.AsyncLandfall;
import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/// Reads whole collections. The next page is on its way while one is gone through. A page that gets no answer throws
/// [LandfallException].
final class Pages implements CollectionSource {
    /// For a node that may be down, or far behind.
    static final Duration LOCAL_PATIENCE = Duration.ofSeconds(20);

    private static final int ROWS = 2_000;
    /// Each spends most of its time waiting for a page.
    private static final int THREADS = 24;

    private final AsyncLandfall landfall;
    private final boolean local;

    Pages(Landfall landfall) {
        this(landfall.async().withDeadline(Duration.ofMinutes(1)), false);
    }

    private Pages(AsyncLandfall landfall, boolean local) {
        this.landfall = landfall;
        this.local = local;
    }

    /// @param oneNode a client that calls no other
    static Pages ofOwnReplicas(Landfall oneNode) {
        return new Pages(oneNode.async().withDeadline(LOCAL_PATIENCE), true);
    }

    @Override
    public long revision(String collection) {
        return firstKey(collection).getRevision();
    }

    private ScanResponse firstKey(String collection) {
        var request = ScanRequest.newBuilder()
                .setCollection(collection)
                .setLimit(1)
                .setLocal(local)
                .setCluster("");
        return await(landfall.scan(request.build()));
    }

    @Override
    public void forEachChange(String collection, long after, Consumer<Change> visitor) {
        var request = ChangesRequest.newBuilder()
                .setCollection(collection)
                .setLimit(ROWS)
                .setLocal(local);
        var next = landfall.changes(request.setAfter(after)
                .setCluster(firstKey(collection).getCluster())
                .build());
        while (next != null) {
            ChangesResponse page = await(next);
            List<Change> changes = page.getChangesList();
            next = changes.isEmpty() || changes.getLast().getRevision() >= page.getRevision()
                    ? null
                    : landfall.changes(
                            request.setAfter(changes.getLast().getRevision()).build());
            changes.forEach(visitor);
        }
    }

    @Override
    public void forEachKey(String collection, String prefix, Consumer<Entry> visitor) {
        var request = ScanRequest.newBuilder()
                .setCollection(collection)
                .setPrefix(prefix)
                .setLocal(local)
                .setLimit(ROWS);
        var next = landfall.scan(request.build());
        while (next != null) {
            ScanResponse page = await(next);
            next = page.getNextPageToken().isEmpty()
                    ? null
                    : landfall.scan(
                            request.setPageToken(page.getNextPageToken()).build());
            page.getEntriesList().forEach(visitor);
        }
    }

    /// Starts the items in their order.
    static <T> void inParallel(Collection<T> items, Consumer<T> task) {
        var threads = Executors.newFixedThreadPool(
                THREADS, Thread.ofPlatform().daemon().name("bench-check").factory());
        try {
            items.stream()
                    .map(item -> CompletableFuture.runAsync(() -> task.accept(item), threads))
                    .toList()
                    .forEach(Pages::await);
        } finally {
            threads.shutdownNow();
        }
    }

    static <T> T await(CompletableFuture<T> answer) {
        try {
            return answer.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof LandfallException refusal ? refusal : e;
        }
    }
}
