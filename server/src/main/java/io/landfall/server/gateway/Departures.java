package io.landfall.server.gateway;

import io.landfall.core.directory.Catalog;
import io.landfall.replication.Groups;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// The nodes that each group's placements have dropped. A group swaps one member at a time, so besides those of its
/// latest placement only the one that was dropped last can still have a vote.
final class Departures {
    private static final class Moves {
        final Set<Integer> everDropped = new HashSet<>();
        final List<Groups.Departure> latest = new ArrayList<>();

        void swap(List<Integer> before, List<Integer> after) {
            List<Integer> newcomers = after.stream()
                    .filter(node -> !before.contains(node) && !everDropped.contains(node))
                    .toList();
            latest.clear();
            before.stream()
                    .filter(node -> !after.contains(node))
                    .forEach(node -> latest.add(new Groups.Departure(node, everDropped.add(node), newcomers)));
        }
    }

    private final Map<Integer, Moves> byGroup = new HashMap<>();

    void note(List<Catalog.Event> events, Catalog before) {
        Map<Integer, Catalog.Group> latest = new HashMap<>();
        for (Catalog.Event event : events) {
            if (event instanceof Catalog.Group group) {
                Catalog.Group old = latest.getOrDefault(group.id(), before.group(group.id()));
                latest.put(group.id(), group);
                if (old != null && !group.members().containsAll(old.members())) {
                    byGroup.computeIfAbsent(group.id(), _ -> new Moves()).swap(old.members(), group.members());
                }
            }
        }
    }

    /// No group counts on a retired node.
    Groups.Whereabouts whereabouts(int group, Catalog catalog, boolean byDirectory) {
        Catalog.Group placed = catalog.group(group);
        List<Groups.Departure> dropped = byGroup.getOrDefault(group, new Moves()).latest.stream()
                .filter(departure -> !catalog.nodes().get(departure.node()).retired())
                .toList();
        return new Groups.Whereabouts(placed == null ? List.of() : placed.members(), dropped, byDirectory);
    }
}
