package io.landfall.core.directory;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Catalog.Node;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/// Changes groups' members. A group swaps one member at a time, and its next swap waits until its leader has
/// reported that one done. The leader adds the new voter before it drops the old, so a group never has fewer than five.
///
/// Only a few groups are on their way to one node at once, and none is sent to a node that does not answer, or whose
/// heap is full.
final class Swaps {
    private record Swap(Node out, Node in) {}

    private record Handover(int out, String toZone) {}

    /// Within a cell, a node may hold this share more than another.
    private static final double SLACK = 0.05;

    /// Evening out the rest waits for later looks; see [Walks].
    private static final int MOST_WEIGHED_TO_LEVEL = 100_000;

    private final Layout layout;
    private final Walks walks;
    private final int movesPerNode;
    private final Map<Integer, Integer> arriving = new HashMap<>();
    private int weighedToLevel;

    Swaps(Layout layout, Walks walks, int movesPerNode) {
        this.layout = layout;
        this.walks = walks;
        this.movesPerNode = movesPerNode;
        for (Group group : layout.groups()) {
            for (int member : group.members()) {
                if (layout.sightings.isOnItsWayTo(group, member)) {
                    arriving.merge(member, 1, Integer::sum);
                }
            }
        }
    }

    /// Takes groups off the nodes in this state.
    void vacate(Node.State state) {
        boolean anyIsFull = active().anyMatch(layout::isFull);
        walks.walk("vacate " + state, layout.groups(), group -> {
            List<Node> leaving = layout.membersOf(group).stream()
                    .filter(node -> node.state() == state)
                    .toList();
            // One that never arrived is not waited for. Nor is one that keeps the group from settling for a lease.
            List<Node> free = layout.sightings.isSettled(group)
                    ? leaving
                    : leaving.stream()
                            .filter(node -> layout.sightings.isWithout(group, node.id())
                                    || layout.keepsWitnessesFor(group, node))
                            .toList();
            if (!free.isEmpty()) {
                best(group, free)
                        .or(() -> anyIsFull ? pastTheFull(group, free.getFirst()) : Optional.empty())
                        .ifPresent(swap -> make(group, swap));
            }
        });
    }

    /// A full node may never have room, so a group that must leave another does not wait for it.
    private Optional<Swap> pastTheFull(Group group, Node out) {
        boolean waits =
                goal(group).stream().anyMatch(node -> !group.members().contains(node.id()) && layout.isFull(node));
        return waits
                ? bestAmong(active().filter(layout.presence::isHeard).toList(), group, out, layout.isForcedOut(out))
                : Optional.empty();
    }

    /// A silent node is given up only after a long time, and never if its whole zone is gone. So a group that must
    /// leave a draining node does not wait for one: it takes a node that answers, in any cell,
    /// and [#gather] brings it back later. Unless the drain was forced, it still waits rather than make the
    /// spread worse.
    void passOverTheSilent() {
        if (active().noneMatch(layout.presence::isSilent)) {
            return;
        }
        List<Node> heard = active().filter(layout.presence::isHeard).toList();
        walks.walk("pass over", layout.groups(), group -> {
            List<Node> draining = layout.drainingIn(group);
            if (!draining.isEmpty()) {
                boolean forced = draining.stream().anyMatch(layout::isForcedOut);
                heldUp(group, draining)
                        .flatMap(out -> bestAmong(heard, group, out, forced))
                        .ifPresent(swap -> make(group, swap));
            }
        });
    }

    /// Nor does a group that must leave a node wait for a newcomer that its leader cannot call. One move tries each
    /// node once, and stays with the last.
    void passOverTheUnreached() {
        for (Group group : layout.groups()) {
            for (int member : group.members()) {
                if (layout.sightings.cannotReach(group, member)) {
                    passOver(group, layout.node(member));
                }
            }
        }
    }

    private void passOver(Group group, Node unreached) {
        List<Node> draining = layout.drainingIn(group);
        if (draining.isEmpty() && layout.absentIn(group).isEmpty()) {
            return;
        }
        List<Node> untried = active().filter(layout.presence::isHeard)
                .filter(node -> !layout.sightings.wasPassedOver(group, node.id()))
                .toList();
        bestAmong(untried, group, unreached, draining.stream().anyMatch(layout::isForcedOut))
                .ifPresent(swap -> {
                    layout.sightings.passOver(group, unreached.id());
                    make(group, swap);
                });
    }

    /// The member to swap out if the group waits for a silent node: that node, if the group is already on its way
    /// there.
    private Optional<Node> heldUp(Group group, List<Node> draining) {
        if (!layout.sightings.isSettled(group)) {
            return layout.membersOf(group).stream()
                    .filter(node -> layout.presence.isSilent(node) && layout.sightings.isWithout(group, node.id()))
                    .findFirst();
        }
        boolean waits = goal(group).stream()
                .anyMatch(node -> !group.members().contains(node.id()) && layout.presence.isSilent(node));
        return waits ? draining.stream().max(comparing(layout::isForcedOut)) : Optional.empty();
    }

    private Optional<Swap> bestAmong(List<Node> candidates, Group group, Node out, boolean forced) {
        walks.weighed(candidates.size());
        Spread spread = layout.cells.spread();
        Shares shares = layout.shares(layout.kindOf(group));
        int before = spread.cost(layout.membersOf(group));
        return candidates.stream()
                .filter(in -> !group.members().contains(in.id()) && !layout.isFull(in))
                .map(in -> new Swap(out, in))
                .min(comparingInt((Swap swap) -> spread.cost(after(group, swap)))
                        .thenComparing(swap -> !hasRoom(swap.in))
                        .thenComparing(swap -> !layout.belongs(swap.in, group))
                        .thenComparingInt(swap -> shares.held(swap.in)))
                .filter(swap -> hasRoom(swap.in))
                .filter(swap -> forced
                        || spread.cost(after(group, swap)) <= before
                        || layout.cells.isSound(after(group, swap)));
    }

    /// Takes each group that is out of place one step towards a well spread five in its cell.
    void gather() {
        walks.walk("gather", layout.groups(), group -> {
            if (!layout.isInPlace(group) && layout.sightings.isSettled(group) && allAnswer(group)) {
                List<Node> members = layout.membersOf(group);
                List<Node> goal = goal(group);
                best(
                                group,
                                members.stream()
                                        .filter(node -> !goal.contains(node))
                                        .toList())
                        .ifPresent(swap -> make(group, swap));
            }
        });
    }

    /// Evens out how many groups of a kind the nodes of a cell hold.
    void level(int cell, Layout.Kind kind) {
        Map<Integer, List<Integer>> held = new HashMap<>();
        for (Group group : layout.groupsOf(cell, kind)) {
            group.members()
                    .forEach(node ->
                            held.computeIfAbsent(node, _ -> new ArrayList<>()).add(group.id()));
        }
        // The nodes of a small zone hold the most and can give away the least, which is found out only once.
        Map<Handover, List<Integer>> known = new HashMap<>();
        boolean zonesCount = layout.cells.surviveAnyZone();
        Function<Swap, List<Integer>> candidates = swap -> known.computeIfAbsent(
                new Handover(swap.out.id(), swap.in.zone()),
                _ -> held.getOrDefault(swap.out.id(), List.of()).stream()
                        .filter(id -> !zonesCount || Spread.survivesAnyZone(after(layout.group(id), swap)))
                        .toList());
        boolean moved;
        do {
            moved = levelOnce(cell, kind, candidates);
        } while (moved && weighedToLevel < MOST_WEIGHED_TO_LEVEL);
    }

    private boolean levelOnce(int cell, Layout.Kind kind, Function<Swap, List<Integer>> candidates) {
        Shares shares = layout.shares(kind);
        List<Node> emptiestFirst =
                layout.nodesOf(cell).stream().sorted(comparingInt(shares::held)).toList();
        weighedToLevel += emptiestFirst.size();
        for (Node in : emptiestFirst) {
            for (Node out : emptiestFirst.reversed()) {
                if (!hasRoom(in) || shares.held(out) - shares.held(in) <= Math.max(1, SLACK * shares.held(out))) {
                    break;
                }
                weighedToLevel++;
                Swap swap = new Swap(out, in);
                Optional<Group> movable = candidates.apply(swap).stream()
                        .map(layout::group)
                        .filter(group -> group.members().contains(out.id())
                                && !group.members().contains(in.id()))
                        .filter(group -> layout.sightings.isSettled(group) && layout.isInPlace(group))
                        .filter(group -> layout.cells.isSound(after(group, swap)))
                        .findFirst();
                if (movable.isPresent()) {
                    make(movable.get(), swap);
                    return true;
                }
            }
        }
        return false;
    }

    /// The best five of its cell, which keeps as many of its members as it can.
    private List<Node> goal(Group group) {
        walks.weighed(layout.nodesOf(group.cell()).size());
        Shares shares = layout.shares(layout.kindOf(group));
        return layout.cells
                .spread()
                .pick(
                        layout.nodesOf(group.cell()),
                        comparing((Node node) -> !group.members().contains(node.id()))
                                .thenComparing(node -> !hasRoom(node))
                                .thenComparingInt(shares::held));
    }

    /// The swap towards the goal that leaves the group best spread. It waits rather than make the spread worse.
    private Optional<Swap> best(Group group, List<Node> leaving) {
        Spread spread = layout.cells.spread();
        int before = spread.cost(layout.membersOf(group));
        Comparator<Swap> bestSpread = comparingInt(swap -> spread.cost(after(group, swap)));
        List<Swap> swaps = goal(group).stream()
                .filter(in -> !group.members().contains(in.id()))
                .flatMap(in -> leaving.stream().map(out -> new Swap(out, in)))
                .sorted(bestSpread)
                .toList();
        return swaps.stream()
                .filter(swap -> hasRoom(swap.in))
                .filter(swap ->
                        spread.cost(after(group, swap)) <= before || bestSpread.compare(swap, swaps.getFirst()) == 0)
                .findFirst();
    }

    /// The home changes too if it must, or if another member is home to clearly fewer, of this kind or in all.
    private void make(Group group, Swap swap) {
        Shares shares = layout.shares(layout.kindOf(group));
        Group next = group.swap(swap.out.id(), swap.in.id());
        Node home = layout.node(group.home());
        Node neediest = layout.membersOf(next).stream()
                .filter(node -> layout.belongs(node, next) && layout.presence.isHeard(node))
                .min(comparingInt(shares::homes).thenComparingInt(layout::allHomes))
                .orElse(swap.in);
        int surplus = shares.homes(home) - shares.homes(neediest);
        boolean stays = !home.equals(swap.out)
                && (surplus < 1 || (surplus == 1 && layout.allHomes(home) - layout.allHomes(neediest) <= 1));
        layout.set(stays ? next : next.homedAt(neediest.id()));
        layout.sightings.membersChanged(group.id(), Integer.MAX_VALUE);
        arriving.merge(swap.in.id(), 1, Integer::sum);
    }

    private Stream<Node> active() {
        return layout.cells.byNumber().values().stream().flatMap(List::stream);
    }

    private List<Node> after(Group group, Swap swap) {
        return layout.membersOf(group.swap(swap.out.id(), swap.in.id()));
    }

    private boolean hasRoom(Node node) {
        return layout.presence.isHeard(node)
                && arriving.getOrDefault(node.id(), 0) < movesPerNode
                && !layout.isFull(node);
    }

    private boolean allAnswer(Group group) {
        return layout.membersOf(group).stream().allMatch(layout.presence::isHeard);
    }
}
