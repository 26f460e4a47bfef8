package io.landfall.server.catalog;

import io.landfall.core.directory.Catalog;
import io.landfall.replication.Groups.Tie;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/// How often each group has been placed on this node. It follows from the catalog's history alone, so it does not
/// depend on what the node's disk remembers.
final class PlacementCounts {
    private final int self;
    private final Map<Integer, Tie> byGroup = new HashMap<>();
    private final Set<Integer> placedHere = new HashSet<>();

    PlacementCounts(int self) {
        this.self = self;
    }

    /// Call with every event, in order.
    void note(Iterable<? extends Catalog.Event> events) {
        for (Catalog.Event event : events) {
            if (event instanceof Catalog.Group group) {
                note(group);
            }
        }
    }

    private void note(Catalog.Group group) {
        if (!group.members().contains(self)) {
            placedHere.remove(group.id());
        } else if (placedHere.add(group.id())) {
            byGroup.merge(group.id(), Tie.ONCE, (_, _) -> Tie.REPEATED);
        }
    }

    Tie to(int group) {
        return byGroup.getOrDefault(group, Tie.NONE);
    }
}
