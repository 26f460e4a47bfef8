package io.landfall.core.directory;

import static java.util.Comparator.comparingDouble;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Catalog.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/// Spreads the leaders of one cell by their measured load: first the hot collections, and then the total.
///
/// A load counts for the group's home, whoever leads just now, so a restart or an election moves no home. Each
/// hand-over delays some bookings, so a cell that is nearly even is left alone.
final class Homes {
    /// A collection is hot at this many times the average one's load.
    private static final double HOT = 4;

    /// A hot collection moves only to a node whose hot load would then be below this share of its present home's.
    private static final double CLEARLY_COOLER = 0.8;

    /// As multiples of the cell's average: where evening out starts, and where it stops.
    private static final double UNEVEN = 1.15;

    private static final double EVEN = 1.05;
    private static final double LEAST_GAIN = 0.05;
    private static final int MOST_MOVES = 8;

    private record Move(Group group, int to) {}

    private final Layout layout;
    private final Restraint restraint;
    private final List<Group> hot = new ArrayList<>();
    private final List<Group> ordinary = new ArrayList<>();
    private final Map<Integer, Double> total = new TreeMap<>();
    private final Map<Integer, Double> heat = new HashMap<>();
    private final double average;
    private final List<Move> moves = new ArrayList<>();

    Homes(Layout layout, Restraint restraint, int cell) {
        this.layout = layout;
        this.restraint = restraint;
        List<Node> nodes = layout.nodesOf(cell);
        nodes.forEach(node -> total.put(node.id(), 0.0));
        average = layout.loadOf(cell) / nodes.size();
        double usual = layout.groupsOf(cell, Layout.Kind.COLLECTION).stream()
                .mapToDouble(this::load)
                .average()
                .orElse(0);
        for (Group group : layout.groupsOf(cell)) {
            total.merge(group.home(), load(group), Double::sum);
            if (layout.kindOf(group) == Layout.Kind.COLLECTION && load(group) > HOT * usual) {
                hot.add(group);
                heat.merge(group.home(), load(group), Double::sum);
            } else if (layout.kindOf(group) != Layout.Kind.DIRECTORY && restraint.mayMove(group)) {
                ordinary.add(group);
            }
        }
    }

    void spread() {
        if (!restraint.isBusy(totalOf(busiest()))) {
            return;
        }
        separateHot();
        evenOut();
        if (!moves.isEmpty()
                && restraint.hasLasted("node " + moves.getFirst().group.home())) {
            for (Move move : moves) {
                restraint.moved(move.group);
                layout.set(move.group.homedAt(move.to));
            }
        }
    }

    private void separateHot() {
        for (Group group : hot) {
            int to = group.members().stream()
                    .min(comparingDouble(this::heatOf).thenComparingDouble(this::totalOf))
                    .orElseThrow();
            if (restraint.mayMove(group) && heatOf(to) + load(group) < CLEARLY_COOLER * heatOf(group.home())) {
                heat.merge(group.home(), -load(group), Double::sum);
                heat.merge(to, load(group), Double::sum);
                make(new Move(group, to));
            }
        }
    }

    private void evenOut() {
        double peak = totalOf(busiest());
        if (peak <= UNEVEN * average) {
            return;
        }
        int before = moves.size();
        double excess = excess();
        while (moves.size() < MOST_MOVES && totalOf(busiest()) > EVEN * average) {
            Optional<Move> best = bestRelief(busiest());
            if (best.isEmpty()) {
                break;
            }
            ordinary.remove(best.get().group);
            make(best.get());
        }
        if (excess - excess() < LEAST_GAIN * average) {
            moves.subList(before, moves.size()).clear();
        }
    }

    /// The move that leaves the busier of its two nodes least busy, if that is clearly less than now.
    private Optional<Move> bestRelief(int from) {
        return ordinary.stream()
                .filter(group -> group.home() == from && load(group) > 0)
                .flatMap(group -> group.members().stream().map(to -> new Move(group, to)))
                .filter(move -> load(move.group) < CLEARLY_COOLER * (totalOf(from) - totalOf(move.to)))
                .min(comparingDouble(
                        move -> Math.max(totalOf(from) - load(move.group), totalOf(move.to) + load(move.group))));
    }

    /// The load that nodes carry above the average.
    private double excess() {
        return total.values().stream()
                .mapToDouble(load -> Math.max(0, load - average))
                .sum();
    }

    private void make(Move move) {
        total.merge(move.group.home(), -load(move.group), Double::sum);
        total.merge(move.to, load(move.group), Double::sum);
        moves.add(move);
    }

    private int busiest() {
        return total.keySet().stream().max(comparingDouble(this::totalOf)).orElseThrow();
    }

    private double totalOf(int node) {
        return total.getOrDefault(node, 0.0);
    }

    private double heatOf(int node) {
        return heat.getOrDefault(node, 0.0);
    }

    private double load(Group group) {
        return layout.sightings.load(group);
    }
}
