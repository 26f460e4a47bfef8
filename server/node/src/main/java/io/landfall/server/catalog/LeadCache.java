package io.landfall.server.catalog;

import io.landfall.core.directory.Catalog;
import io.landfall.core.directory.Lead;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import io.landfall.replication.Groups;
import io.landfall.storage.Store;
import java.util.List;

/// This node's copy of its cell's [Lead]. It is saved with the store's next flush, since a start that has
/// forgotten it learns it again. Any thread may call.
final class LeadCache {
    private static final byte[] ROW = {'l'};

    private final Store store;
    private volatile Lead lead;

    LeadCache(Store store) {
        this.store = store;
        byte[] saved = store.readNow(CatalogCache.ROWS, rows -> rows.get(Store.Table.STATE, ROW));
        lead = saved == null ? Lead.NONE : Lead.read(new Decoder(saved));
    }

    Lead get() {
        return lead;
    }

    /// Returns the groups for which that changes who should lead.
    synchronized List<Catalog.Group> takeIn(Lead next, Catalog catalog) {
        Lead before = lead;
        if (next.serial() <= before.serial()) {
            return List.of();
        }
        lead = next;
        byte[] row = next.write(new Encoder()).toArray();
        var _ = store.write(CatalogCache.ROWS, rows -> rows.put(Store.Table.STATE, ROW, row));
        return catalog.liveGroups().stream()
                .filter(group -> next.homeOf(group) != before.homeOf(group)
                        || !next.orderOf(group).equals(before.orderOf(group)))
                .toList();
    }

    Groups.Placement placement(int version, Catalog.Group group, Groups.Tie tie) {
        Lead known = lead;
        Catalog.Birth birth = group.birth();
        List<Integer> order = known.orderOf(group);
        return new Groups.Placement(
                version,
                new Groups.Birth(birth.founders(), birth.runs(), birth.recorded()),
                group.members(),
                order.stream().filter(group.members()::contains).findFirst().orElse(known.homeOf(group)),
                tie,
                new Groups.Order(known.serial(), order));
    }
}
