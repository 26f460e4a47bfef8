package io.landfall.core.directory;

import io.landfall.core.directory.Catalog.Node;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/// Measures how far a set of nodes is from failing independently, and picks the five that come nearest.
///
/// Each node costs more the more of its zone and of its machine are already in the set. Machines lie within zones,
/// so picking the cheapest node five times gives the cheapest set.
final class FailureDomains {
    static final int MEMBERS = 5;

    /// A zone may hold this many members, and its loss still leave a majority.
    static final int MOST_IN_A_ZONE = 2;

    private static final int SHARED_MACHINE = 100;
    private static final int FATAL_ZONE = 100 * SHARED_MACHINE;

    /// With fewer than three zones one of them is fatal anyway, so machines matter more.
    private final int crowdedZone;

    FailureDomains(Collection<Node> nodes) {
        crowdedZone = nodes.stream().map(Node::zone).distinct().count() >= 3 ? FATAL_ZONE : 1;
    }

    int cost(List<Node> set) {
        int cost = 0;
        for (int i = 0; i < set.size(); i++) {
            cost += costOfAdding(set.get(i), set.subList(0, i));
        }
        return cost;
    }

    static boolean survivesAnyZone(List<Node> set) {
        return set.stream().allMatch(node -> inZoneOf(node, set) <= MOST_IN_A_ZONE);
    }

    /// The cheapest five, or all if there are fewer. The preference breaks ties.
    List<Node> pick(Collection<Node> candidates, Comparator<Node> preference) {
        List<Node> left = new ArrayList<>(candidates);
        left.sort(preference.thenComparingInt(Node::id));
        List<Node> set = new ArrayList<>();
        while (set.size() < MEMBERS && !left.isEmpty()) {
            int best = 0;
            int least = Integer.MAX_VALUE;
            for (int i = 0; i < left.size() && least > 0; i++) {
                int cost = costOfAdding(left.get(i), set);
                if (cost < least) {
                    least = cost;
                    best = i;
                }
            }
            set.add(left.remove(best));
        }
        return set;
    }

    private int costOfAdding(Node node, List<Node> set) {
        int onMachine = 0;
        for (Node other : set) {
            onMachine += other.sharesMachineWith(node) ? 1 : 0;
        }
        return crowdedZone * Math.max(0, inZoneOf(node, set) + 1 - MOST_IN_A_ZONE) + SHARED_MACHINE * onMachine;
    }

    private static int inZoneOf(Node node, List<Node> set) {
        int count = 0;
        for (Node other : set) {
            count += other.zone().equals(node.zone()) ? 1 : 0;
        }
        return count;
    }
}
