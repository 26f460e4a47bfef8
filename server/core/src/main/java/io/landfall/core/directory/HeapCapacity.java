package io.landfall.core.directory;

import io.landfall.core.directory.Catalog.Node;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// How many groups each node's heap holds, as its reports say, or the catalog until it has reported in this term.
///
/// Even an empty group costs each of its members memory, and a collection cannot be deleted. So a node is never given
/// more groups than it holds, and new collections stop short of that, to leave room for the groups of nodes that go.
final class HeapCapacity {
    private final Map<Integer, Integer> mostGroups = new HashMap<>();
    private final Set<Integer> reported = new HashSet<>();
    /// A node that has never reported is taken to be as small as any other.
    private int smallest;

    HeapCapacity(BalancingSettings own) {
        smallest = own.mostGroups();
    }

    /// Takes a figure from the catalog, or from an operator.
    void assume(int node, int groups) {
        mostGroups.put(node, groups);
    }

    void reported(int node, int groups) {
        reported.add(node);
        mostGroups.put(node, groups);
        smallest = Math.min(smallest, groups);
    }

    /// A node that has not may have been started with another heap.
    boolean hasReported(Node node) {
        return reported.contains(node.id());
    }

    boolean isKnown(Node node) {
        return mostGroups.containsKey(node.id());
    }

    int mostGroups(Node node) {
        return mostGroups.getOrDefault(node.id(), smallest);
    }

    /// Four fifths, so that five nodes can take the groups of a sixth.
    int mostGroupsToCreate(Node node) {
        return mostGroups(node) - mostGroups(node) / 5;
    }

    /// Whether the active nodes have room for five members of each group.
    boolean hold(List<Node> nodes, int groups) {
        long places = nodes.stream()
                .filter(Node::isActive)
                .mapToLong(node -> Math.min(mostGroups(node), groups))
                .sum();
        return places >= (long) FailureDomains.MEMBERS * groups;
    }

    /// How many members find no room on the active nodes, if no zone is to have too many of a group.
    long lackAcrossZones(List<Node> nodes, int groups) {
        Map<String, Long> byZone = new HashMap<>();
        nodes.stream()
                .filter(Node::isActive)
                .forEach(node -> byZone.merge(node.zone(), (long) Math.min(mostGroups(node), groups), Long::sum));
        long places = byZone.values().stream()
                .mapToLong(room -> Math.min(room, (long) FailureDomains.MOST_IN_A_ZONE * groups))
                .sum();
        return Math.max(0, (long) FailureDomains.MEMBERS * groups - places);
    }
}
