package io.landfall.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.directory.Catalog;
import io.landfall.core.directory.Lead;
import io.landfall.replication.loop.Loop;
import io.landfall.server.catalog.CatalogCache;
import io.landfall.storage.Store;

/// Keeps the store ready to lead the groups that this node is second in line for. It would take them all at once, with
/// a backlog, and only then begin to read all their keys for its filters. See `journal/convoy-failover.md`.
final class Deputy {
    private static final long PERIOD_NANOS = SECONDS.toNanos(5);

    private Deputy() {}

    static void start(Loop loop, int self, CatalogCache catalog, Store store) {
        loop.execute(() -> review(loop, self, catalog, store));
    }

    private static void review(Loop loop, int self, CatalogCache catalog, Store store) {
        loop.schedule(PERIOD_NANOS, () -> review(loop, self, catalog, store));
        Lead lead = catalog.lead();
        for (Catalog.Group group : catalog.get().liveGroups()) {
            if (lead.orderOf(group).indexOf(self) == 1) {
                store.expectLookups(group.id());
            }
        }
    }
}
