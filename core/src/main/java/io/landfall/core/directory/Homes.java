package io.landfall.core.directory;

import static java.util.Comparator.comparingDouble;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Lane.Move;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Spreads the leaders of one cell by their measured load: first the hot collections over the nodes, and then the rest
/// so that each [Lane] is even.
///
/// A load counts for the group's home, whoever leads just now, so a restart or an election moves no home. Each
/// hand-over delays some bookings, so a cell that is nearly even is left alone.
final class Homes {
    /// A collection is hot at this many times the average one's load.
    private static final double HOT = 4;

    /// As a multiple of the least load that counts. A loop below this has time to spare, however uneven its lane is.
    private static final double LOOP_BUSY_AT = 10;

    private final Layout layout;
    private final Restraint restraint;
    private final List<Lane> lanes = new ArrayList<>();
    private final List<Group> hot = new ArrayList<>();
    private final Map<Integer, Double> heat = new HashMap<>();
    private final int cell;

    Homes(Layout layout, Restraint restraint, int cell, int loops) {
        this.layout = layout;
        this.restraint = restraint;
        this.cell = cell;
        for (int loop = 0; loop < loops; loop++) {
            lanes.add(new Lane(layout.nodesOf(cell), this::load));
        }
        double usual = layout.groupsOf(cell, Layout.Kind.COLLECTION).stream()
                .mapToDouble(this::load)
                .average()
                .orElse(0);
        for (Group group : layout.groupsOf(cell)) {
            boolean isHot = layout.kindOf(group) == Layout.Kind.COLLECTION && load(group) > HOT * usual;
            if (isHot) {
                hot.add(group);
                heat.merge(group.home(), load(group), Double::sum);
            }
            laneOf(group).add(group, layout.kindOf(group), !isHot && restraint.mayMove(group));
        }
    }

    void spread() {
        if (layout.nodesOf(cell).stream().noneMatch(node -> restraint.isBusy(totalOf(node.id())))) {
            return;
        }
        makeIfLasting("heat", separateHot());
        for (int loop = 0; loop < lanes.size(); loop++) {
            Lane lane = lanes.get(loop);
            if (restraint.isBusy(lane.peak() / LOOP_BUSY_AT)) {
                makeIfLasting("loop " + loop, lane.evenOut());
            }
        }
    }

    private List<Move> separateHot() {
        List<Move> moves = new ArrayList<>();
        for (Group group : hot) {
            int to = group.members().stream()
                    .min(comparingDouble(this::heatOf).thenComparingDouble(this::totalOf))
                    .orElseThrow();
            if (restraint.mayMove(group) && heatOf(to) + load(group) < Lane.CLEARLY_LESS * heatOf(group.home())) {
                heat.merge(group.home(), -load(group), Double::sum);
                heat.merge(to, load(group), Double::sum);
                moves.add(laneOf(group).count(new Move(group, to)));
            }
        }
        return moves;
    }

    private void makeIfLasting(String reason, List<Move> moves) {
        if (!moves.isEmpty()
                && restraint.hasLasted(
                        reason + " of node " + moves.getFirst().group().home())) {
            for (Move move : moves) {
                restraint.moved(move.group());
                layout.set(move.group().homedAt(move.to()));
            }
        }
    }

    private Lane laneOf(Group group) {
        return lanes.get(group.id() % lanes.size());
    }

    private double totalOf(int node) {
        return lanes.stream().mapToDouble(lane -> lane.totalOf(node)).sum();
    }

    private double heatOf(int node) {
        return heat.getOrDefault(node, 0.0);
    }

    private double load(Group group) {
        return layout.sightings.load(group);
    }
}
