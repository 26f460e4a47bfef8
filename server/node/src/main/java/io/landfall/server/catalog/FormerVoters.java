package io.landfall.server.catalog;

import io.landfall.core.directory.Catalog;
import io.landfall.replication.Groups;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/// The nodes that each group's placements have dropped since it last settled. Besides those of its latest placement,
/// only they can still have a vote.
final class FormerVoters {
    /// @param newcomersBefore how many of the group's newcomers came before it was dropped
    private record Dropped(int node, boolean isFirst, int newcomersBefore) {}

    private static final class Swaps {
        final Set<Integer> everDropped = new HashSet<>();
        final List<Dropped> unsettled = new ArrayList<>();
        /// Since the group last settled.
        final List<Integer> newcomers = new ArrayList<>();

        void add(List<Integer> before, List<Integer> after) {
            int earlier = newcomers.size();
            after.stream()
                    .filter(node -> !before.contains(node) && !everDropped.contains(node))
                    .forEach(newcomers::add);
            unsettled.removeIf(dropped -> after.contains(dropped.node));
            before.stream()
                    .filter(node -> !after.contains(node))
                    .forEach(node -> unsettled.add(new Dropped(node, everDropped.add(node), earlier)));
        }

        Stream<Groups.Departure> departures() {
            List<Integer> all = List.copyOf(newcomers);
            return unsettled.stream()
                    .map(dropped -> new Groups.Departure(
                            dropped.node, dropped.isFirst, all.subList(dropped.newcomersBefore, all.size())));
        }
    }

    private final Map<Integer, Swaps> byGroup = new HashMap<>();

    void note(Iterable<Catalog.Event> events, Catalog before) {
        Map<Integer, Catalog.Group> latest = new HashMap<>();
        for (Catalog.Event event : events) {
            if (event instanceof Catalog.Group group) {
                Catalog.Group old = latest.getOrDefault(group.id(), before.group(group.id()));
                latest.put(group.id(), group);
                if (old != null && !group.members().containsAll(old.members())) {
                    byGroup.computeIfAbsent(group.id(), _ -> new Swaps()).add(old.members(), group.members());
                }
            } else if (event instanceof Catalog.Settled(int group) && byGroup.get(group) instanceof Swaps swaps) {
                swaps.unsettled.clear();
                swaps.newcomers.clear();
            }
        }
    }

    /// No group counts on a retired node.
    ///
    /// Empty for a removed group. Its last placement stays in the catalog while all those nodes leave or lose their
    /// disks, so an old copy that went by it would find nobody missing, and confirm itself.
    Optional<Groups.Whereabouts> whereabouts(int group, Catalog catalog, boolean byDirectory) {
        if (catalog.isRemoved(group)) {
            return Optional.empty();
        }
        Catalog.Group placed = catalog.group(group);
        List<Groups.Departure> dropped = byGroup.getOrDefault(group, new Swaps())
                .departures()
                .filter(departure -> !catalog.nodes().get(departure.node()).retired())
                .toList();
        return Optional.of(new Groups.Whereabouts(placed == null ? List.of() : placed.members(), dropped, byDirectory));
    }
}
