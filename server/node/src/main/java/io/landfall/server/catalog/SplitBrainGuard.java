package io.landfall.server.catalog;

import io.landfall.core.directory.CatalogHistory;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToGateway;
import io.landfall.replication.loop.Halt;
import io.landfall.server.common.Platform;
import io.landfall.server.group.StoredRows;
import io.landfall.server.messaging.MessageBus;
import io.landfall.storage.Store;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Decides what happens when two copies of the catalog follow different histories of the directory. The node whose
/// history has forgotten events stops for good, and the other tells every node that it knows of.
///
/// Call with the lock of the [CatalogCache], which guards the history.
final class SplitBrainGuard {
    private static final Logger LOG = LoggerFactory.getLogger(SplitBrainGuard.class);
    private static final byte[] STOPPED_ROW = {'x'};
    /// One with each poll of the directory, for nodes that were slow to start.
    private static final int WARNINGS = 12;

    private final CatalogCache cache;
    private final CatalogHistory history;
    private final Platform platform;
    private int warningsLeft;
    private boolean stopping;

    /// Stops the node if it has stopped for a rival history before.
    SplitBrainGuard(CatalogCache cache, CatalogHistory history, Platform platform) {
        this.cache = cache;
        this.history = history;
        this.platform = platform;
        if (platform.store().readNow(CatalogCache.ROWS, rows -> rows.get(Store.Table.STATE, STOPPED_ROW)) != null) {
            throw hasLostEvents();
        }
    }

    /// The operator may have restored the disks on purpose, or a clock was wrong, so the operator has the last word.
    static CompletableFuture<Void> forgetDefeat(Store store) {
        return store.write(CatalogCache.ROWS, rows -> rows.delete(Store.Table.STATE, STOPPED_ROW))
                .thenCompose(_ -> store.flush());
    }

    /// The directory cannot be behind a copy. If it follows the false history, so may any node.
    void compareWithDirectory(MessageBus bus, ToGateway.OtherHistory other) {
        if (history.leadsThrough(other.end()) || other.lineage().hasForgotten(history.lineage())) {
            warnEveryNode(bus);
        } else {
            stopForGood(bus, other);
        }
    }

    /// Two copies follow different histories only if neither leads through the other's end.
    void compareWithPeer(MessageBus bus, int peer, ToGateway.OtherHistory other) {
        if (other.asked().version() == 0 || !history.leadsThrough(other.asked()) || history.leadsThrough(other.end())) {
            return;
        }
        if (history.lineage().hasForgotten(other.lineage())) {
            stopForGood(bus, other);
        } else if (other.lineage().hasForgotten(history.lineage())) {
            bus.sendTo(peer, -1, new ReplyAddress(bus.self(), -1, 0), lacks(other.end()));
            warnEveryNode(bus);
        }
    }

    private void warnEveryNode(MessageBus bus) {
        if (warningsLeft == 0) {
            LOG.error(
                    "Some nodes follow a directory that has lost events which this node knows, so their answers may have lacked confirmed writes. They will stop. See \"More than two bad disks\" in docs/operating/failures.md.");
            cache.askEveryNode(bus);
        }
        warningsLeft = WARNINGS;
    }

    void repeatWarning(MessageBus bus) {
        if (warningsLeft > 0) {
            warningsLeft--;
            cache.askEveryNode(bus);
        }
    }

    ToGateway lacks(CatalogHistory.Position asked) {
        return new ToGateway.OtherCatalog(new ToGateway.OtherHistory(asked, history.end(), history.lineage()));
    }

    /// Passes the evidence on, to those that follow either history. The reason is saved before the node stops, or a
    /// supervisor's restart would have it answer again.
    private void stopForGood(MessageBus bus, ToGateway.OtherHistory sound) {
        if (stopping) {
            return;
        }
        stopping = true;
        cache.sendToEveryNode(bus, new ToGateway.OtherCatalog(sound));
        cache.sendToEveryNode(bus, lacks(sound.end()));
        StoredRows.then(
                platform.store()
                        .write(CatalogCache.ROWS, rows -> rows.put(Store.Table.STATE, STOPPED_ROW, new byte[] {1}))
                        .thenCompose(_ -> platform.store().flush()),
                bus.loop(),
                _ -> {
                    throw hasLostEvents();
                });
    }

    private static Error hasLostEvents() {
        return Halt.because(
                "it follows a directory that has lost events which other nodes know, so its answers may have lacked confirmed writes. Keep this data folder, and see \"More than two bad disks\" in docs/operating/failures.md",
                null);
    }
}
