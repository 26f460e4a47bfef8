package io.landfall.server.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.directory.Catalog;
import io.landfall.core.directory.CatalogHistory;
import io.landfall.core.message.ToGateway;
import io.landfall.replication.loop.Halt;
import io.landfall.server.common.Platform;
import io.landfall.server.group.StoredRows;
import io.landfall.server.messaging.MessageBus;
import io.landfall.storage.Store;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Stops every node once two copies of the catalog follow different histories of the directory. Either side may have
/// confirmed writes that the other lacks, so only the operator can choose between them.
///
/// Call with the lock of the [CatalogCache], which guards the history.
final class SplitBrainGuard {
    private static final Logger LOG = LoggerFactory.getLogger(SplitBrainGuard.class);
    private static final byte[] STOPPED_ROW = {'x'};
    /// A node that has just started may still be connecting to its peers, so it tells them for two seconds.
    private static final int NOTICES = 20;
    private static final long NOTICE_NANOS = MILLISECONDS.toNanos(100);

    private final CatalogCache cache;
    private final CatalogHistory history;
    private final Platform platform;
    private volatile boolean stopping;

    SplitBrainGuard(CatalogCache cache, CatalogHistory history, Platform platform) {
        this.cache = cache;
        this.history = history;
        this.platform = platform;
    }

    /// Call once the cache has its catalog.
    void stopIfStoppedBefore() {
        if (platform.store().readNow(CatalogCache.ROWS, rows -> rows.get(Store.Table.STATE, STOPPED_ROW)) != null) {
            throw halt();
        }
    }

    static CompletableFuture<Void> keepHistory(Store store) {
        return store.write(CatalogCache.ROWS, rows -> rows.delete(Store.Table.STATE, STOPPED_ROW))
                .thenCompose(_ -> store.flush());
    }

    /// Two copies follow different histories only if neither leads through the other's end.
    void compareWithPeer(MessageBus bus, ToGateway.OtherHistory other) {
        if (other.asked().version() > 0 && history.leadsThrough(other.asked()) && !history.leadsThrough(other.end())) {
            stopForAFork(bus);
        }
    }

    ToGateway lacks(CatalogHistory.Position asked) {
        return new ToGateway.OtherCatalog(new ToGateway.OtherHistory(asked, history.end()));
    }

    /// Any thread may call.
    boolean isStopping() {
        return stopping;
    }

    /// The reason is saved before the node stops, or a supervisor's restart would have it answer again.
    void stopForAFork(MessageBus bus) {
        if (stopping) {
            return;
        }
        stopping = true;
        LOG.error("The cluster has two histories. This node refuses clients, tells its peers, and stops.");
        CompletableFuture<Void> saved = platform.store()
                .write(CatalogCache.ROWS, rows -> rows.put(Store.Table.STATE, STOPPED_ROW, new byte[] {1}))
                .thenCompose(_ -> platform.store().flush());
        tellEveryNode(
                bus,
                NOTICES,
                () -> StoredRows.then(saved, bus.loop(), _ -> {
                    throw halt();
                }));
    }

    private void tellEveryNode(MessageBus bus, int times, Runnable then) {
        cache.sendToEveryNode(bus, new ToGateway.Fork());
        bus.loop().schedule(NOTICE_NANOS, times == 1 ? then : () -> tellEveryNode(bus, times - 1, then));
    }

    private Error halt() {
        Catalog own = cache.get();
        return Halt.because(
                "the cluster has two histories, and each may lack writes that the other confirmed. This node's has %d events (digest %016x), %d collections, and the directory on nodes %s. Keep this data folder, and choose one: see \"Two histories\" in docs/operating/failures.md"
                        .formatted(
                                cache.position().version(),
                                cache.position().digest(),
                                own.collections().size(),
                                own.groups().get(Catalog.DIRECTORY).members()),
                null);
    }
}
