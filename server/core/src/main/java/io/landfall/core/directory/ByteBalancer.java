package io.landfall.core.directory;

import static java.util.Comparator.comparingDouble;

import io.landfall.core.directory.ByteTrades.Place;
import io.landfall.core.directory.ByteTrades.Trade;
import io.landfall.core.directory.ByteTrades.Unit;
import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Catalog.Node;
import io.landfall.core.directory.PlacementDraft.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/// Evens out how full the cells are, and the nodes within each, with the trades that [ByteTrades] chooses.
///
/// Busy groups are placed by their load, and a copy would slow them. So they move only off a place that is pressed.
/// So do those of a [Gathering].
final class ByteBalancer {
    /// Between two places, at one weighing.
    private static final int MOST_TRADES = 8;

    private final PlacementDraft draft;
    private final ReplicaBalancer replicas;
    private final MoveHysteresis hysteresis;
    private final Predicate<Group> isKept;

    ByteBalancer(PlacementDraft draft, ReplicaBalancer replicas, MoveHysteresis hysteresis, Predicate<Group> isKept) {
        this.isKept = isKept;
        this.draft = draft;
        this.replicas = replicas;
        this.hysteresis = hysteresis;
    }

    void level(List<Integer> healthyCells) {
        List<Integer> emptiestFirst = new ArrayList<>(healthyCells.stream()
                .filter(draft.bytes::isKnown)
                .sorted(comparingDouble(cell -> draft.bytes.ofCell(cell).share()))
                .toList());
        emptiestFirst.forEach(this::levelNodesOf);
        while (emptiestFirst.size() > 1) {
            levelCells(emptiestFirst.removeLast(), emptiestFirst.removeFirst());
        }
    }

    private void levelCells(int from, int to) {
        Place fuller = draft.bytes.ofCell(from);
        Place emptier = draft.bytes.ofCell(to);
        if (!ByteTrades.areUneven(fuller, emptier) || !isDue("cell " + from, fuller, from, to)) {
            return;
        }
        List<Trade> trades = ByteTrades.choose(
                fuller,
                emptier,
                unitsOf(from, fuller, group -> draft.bytes.fitsIn(to, group)),
                unitsOf(to, fuller, group -> draft.bytes.fitsIn(from, group)));
        for (Trade trade : trades.stream().limit(MOST_TRADES).toList()) {
            groupsOf(trade.goes()).forEach(group -> bind(group, to));
            trade.returns().ifPresent(unit -> groupsOf(unit).forEach(group -> bind(group, from)));
        }
    }

    private void bind(Group group, int cell) {
        hysteresis.movedForBytes(group);
        draft.set(group.boundFor(cell));
    }

    /// The fullest node trades with the emptiest one with which the zones let it.
    private void levelNodesOf(int cell) {
        if (draft.nodesOf(cell).size() <= FailureDomains.MEMBERS) {
            return;
        }
        List<Node> emptiestFirst = draft.nodesOf(cell).stream()
                .sorted(comparingDouble(node -> draft.bytes.ofNode(node).share()))
                .toList();
        Node out = emptiestFirst.getLast();
        Place fuller = draft.bytes.ofNode(out);
        List<Node> takers = emptiestFirst.stream()
                .filter(in -> ByteTrades.areUneven(fuller, draft.bytes.ofNode(in)))
                .limit(MOST_TRADES)
                .toList();
        if (takers.isEmpty() || !isDue("nodes of cell " + cell, fuller, cell, cell)) {
            return;
        }
        for (Node in : takers) {
            List<Trade> trades = ByteTrades.choose(
                    fuller,
                    draft.bytes.ofNode(in),
                    unitsOf(cell, fuller, group -> replicas.maySwap(group, out, in)),
                    unitsOf(cell, fuller, group -> replicas.maySwap(group, in, out)));
            if (!trades.isEmpty()) {
                trades.stream().limit(MOST_TRADES).forEach(trade -> swap(trade, out, in));
                return;
            }
        }
    }

    /// Earlier trades may have taken the room.
    private void swap(Trade trade, Node out, Node in) {
        List<Group> going = groupsOf(trade.goes());
        List<Group> returning = trade.returns().map(this::groupsOf).orElse(List.of());
        if (going.stream().allMatch(group -> replicas.maySwap(group, out, in))
                && returning.stream().allMatch(group -> replicas.maySwap(group, in, out))) {
            going.forEach(group -> swap(group, out, in));
            returning.forEach(group -> swap(group, in, out));
        }
    }

    private void swap(Group group, Node out, Node in) {
        hysteresis.movedForBytes(group);
        replicas.swap(group, out, in);
    }

    /// A pressed place does not wait for other moves, which may themselves be waiting for room.
    private boolean isDue(String reason, Place fuller, int from, int to) {
        return (fuller.isPressed() || (draft.isAtRest(from) && draft.isAtRest(to)))
                && hysteresis.isConfirmed("bytes of " + reason);
    }

    private List<Unit> unitsOf(int cell, Place fuller, Predicate<Group> mayMove) {
        return draft.groupsOf(cell).stream()
                .filter(group -> fuller.isPressed()
                        ? draft.kindOf(group) != Kind.DIRECTORY
                        : draft.kindOf(group) == Kind.COLLECTION
                                && !isKept.test(group)
                                && hysteresis.mayMove(group)
                                && hysteresis.isQuiet(draft.groupReports.load(group)))
                .filter(group -> draft.groupReports.isSettled(group) && draft.isInPlace(group))
                .filter(mayMove)
                .map(group -> new Unit(List.of(group.id()), draft.disks.bytesOf(group.id())))
                .toList();
    }

    private List<Group> groupsOf(Unit unit) {
        return unit.groups().stream().map(draft::group).toList();
    }
}
