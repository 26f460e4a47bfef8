package io.landfall.core.directory;

import static java.util.Comparator.comparingDouble;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.PlacementDraft.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/// Gives the groups of one cell homes among those that each may have, so that nodes and their loops get even shares.
final class HomeAssigner {
    /// The weight on each loop.
    private final class Loops {
        final double[] weights = new double[loops];
        double total;

        void add(Group group) {
            weights[group.id() % loops] += weight(group);
            total += weight(group);
        }

        double onLoopOf(Group group) {
            return weights[group.id() % loops];
        }
    }

    private final PlacementDraft draft;
    private final int loops;
    private final Function<Group, List<Integer>> homesFor;
    private final Map<Integer, Loops> byNode = new HashMap<>();
    private final List<Group> homeless = new ArrayList<>();

    HomeAssigner(PlacementDraft draft, int loops, Function<Group, List<Integer>> homesFor) {
        this.draft = draft;
        this.loops = loops;
        this.homesFor = homesFor;
    }

    /// @param sharesOut whether a node also gives up what it has beyond its share, and not only what it may not have
    void assign(int cell, LeaderNodes nodes, boolean sharesOut) {
        for (Kind kind : Kind.values()) {
            keep(
                    draft.groupsOf(cell, kind),
                    sharesOut && kind != Kind.DIRECTORY ? nodes.of(kind).size() : 1);
        }
        for (Group group : homeless) {
            int home = homesFor.apply(group).stream()
                    .min(comparingDouble((Integer node) -> of(node).onLoopOf(group) + of(node).total)
                            .thenComparing(node -> node != group.home()))
                    .orElseThrow();
            of(home).add(group);
            draft.set(group.homedAt(home));
        }
    }

    /// The busiest stay, since their hand-overs would hold up the most bookings.
    private void keep(List<Group> groups, int shares) {
        Loops all = new Loops();
        groups.forEach(all::add);
        Map<Integer, Loops> kept = new HashMap<>();
        for (Group group :
                groups.stream().sorted(comparingDouble(this::weight).reversed()).toList()) {
            Loops home = kept.computeIfAbsent(group.home(), _ -> new Loops());
            if (homesFor.apply(group).contains(group.home())
                    && home.onLoopOf(group) < all.onLoopOf(group) / shares
                    && (home.total == 0 || home.total + weight(group) / 2 < all.total / shares)) {
                home.add(group);
                of(group.home()).add(group);
            } else {
                homeless.add(group);
            }
        }
    }

    private Loops of(int node) {
        return byNode.computeIfAbsent(node, _ -> new Loops());
    }

    /// Idle groups are shared out by their number.
    private double weight(Group group) {
        return 1 + draft.groupReports.peakLoad(group);
    }
}
