package io.landfall.core.directory;

import io.landfall.core.directory.Catalog.Group;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/// The nodes that may have been started without their disks: each is in a new run, and one of its groups has reported
/// no leader since.
///
/// The remedy for such a group is to put the former disks back, which throws away all that the present ones hold. So
/// these nodes are given no further group. See `journal/bugs/groups-placed-on-emptied-nodes.md`.
final class RestartedNodes {
    private final Map<Integer, Set<Integer>> unledGroups = new HashMap<>();

    /// A new term cannot know what the last one heard.
    RestartedNodes(Catalog catalog) {
        catalog.groups().forEach(group -> group.members().forEach(node -> awaitLeader(group, node, catalog)));
    }

    void beganRun(int node, Catalog catalog) {
        catalog.groups().stream()
                .filter(group -> group.members().contains(node))
                .forEach(group -> awaitLeader(group, node, catalog));
    }

    private void awaitLeader(Group group, int node, Catalog catalog) {
        int founder = group.birth().founders().indexOf(node);
        if (founder < 0 || group.birth().runs().get(founder) != catalog.runOf(node)) {
            unledGroups.computeIfAbsent(node, _ -> new HashSet<>()).add(group.id());
        }
    }

    void reportedALeader(Group group) {
        for (int node : group.members()) {
            if (unledGroups.get(node) instanceof Set<Integer> unled) {
                unled.remove(group.id());
            }
        }
    }

    /// The directory's members are never in doubt. It leads from their disks, and a group's record shares their fate.
    boolean mayLackItsDisk(int node, Catalog catalog) {
        Predicate<Integer> holds =
                group -> catalog.groups().get(group).members().contains(node);
        return !holds.test(Catalog.DIRECTORY)
                && unledGroups.getOrDefault(node, Set.of()).stream().anyMatch(holds);
    }
}
