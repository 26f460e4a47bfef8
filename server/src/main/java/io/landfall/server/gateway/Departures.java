package io.landfall.server.gateway;

import io.landfall.core.directory.Catalog;
import io.landfall.replication.Groups;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// The nodes that each group's placements have dropped. A group swaps one member at a time, so besides those of its
/// latest placement only the one that was dropped last can still have a vote.
final class Departures {
    /// In order, and once for each time.
    private final Map<Integer, List<Integer>> dropped = new HashMap<>();

    void note(List<Catalog.Event> events, Catalog before) {
        Map<Integer, Catalog.Group> latest = new HashMap<>();
        for (Catalog.Event event : events) {
            if (event instanceof Catalog.Group group) {
                Catalog.Group old = latest.getOrDefault(group.id(), before.group(group.id()));
                latest.put(group.id(), group);
                (old == null ? List.<Integer>of() : old.members())
                        .stream()
                                .filter(node -> !group.members().contains(node))
                                .forEach(node -> dropped.computeIfAbsent(group.id(), _ -> new ArrayList<>())
                                        .add(node));
            }
        }
    }

    Groups.Whereabouts whereabouts(int group, Catalog catalog, boolean byDirectory) {
        Catalog.Group placed = catalog.group(group);
        List<Integer> members = new ArrayList<>(placed == null ? List.of() : placed.members());
        List<Integer> gone = dropped.getOrDefault(group, List.of());
        // No group counts on a retired node.
        if (gone.isEmpty() || catalog.nodes().get(gone.getLast()).retired()) {
            return new Groups.Whereabouts(members, List.of(), byDirectory);
        }
        if (gone.indexOf(gone.getLast()) < gone.size() - 1) {
            members.add(gone.getLast());
            return new Groups.Whereabouts(members, List.of(), byDirectory);
        }
        return new Groups.Whereabouts(members, List.of(gone.getLast()), byDirectory);
    }
}
