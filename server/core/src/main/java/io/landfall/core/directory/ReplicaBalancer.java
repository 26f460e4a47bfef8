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
import java.util.function.Predicate;
import java.util.stream.Stream;

/// Changes groups' members. A group swaps one member at a time, and its next swap waits until its leader has
/// reported that one done. The leader adds the new voter before it drops the old, so a group never has fewer than five.
///
/// Only a few groups are on their way to one node at once, and none is sent to a node that does not answer, or whose
/// heap is full, or on whose disk it does not fit.
final class ReplicaBalancer {
    private record Swap(Node out, Node in) {}

    /// A swap that only its newcomer's full heap prevents.
    private record Wish(Group group, Swap swap) {}

    private record Handover(int out, String toZone) {}

    /// Within a cell, a node may hold this share more than another.
    private static final double SLACK = 0.05;

    /// Evening out the rest waits for later looks; see [GroupScanner].
    private static final int MOST_WEIGHED_TO_LEVEL = 100_000;

    private final PlacementDraft draft;
    private final GroupScanner scanner;
    private final int movesPerNode;
    private final Map<Integer, Integer> arriving = new HashMap<>();
    private int weighedToLevel;

    ReplicaBalancer(PlacementDraft draft, GroupScanner scanner, int movesPerNode) {
        this.draft = draft;
        this.scanner = scanner;
        this.movesPerNode = movesPerNode;
        for (Group group : draft.groups()) {
            for (int member : group.members()) {
                if (draft.groupReports.isOnItsWayTo(group, member)) {
                    arriving.merge(member, 1, Integer::sum);
                    draft.disks.claim(group.id(), member);
                }
            }
        }
    }

    /// Takes groups off the nodes in this state.
    void vacate(Node.State state) {
        boolean anyIsFull = active().anyMatch(draft::isFull);
        long fitAnywhere = draft.disks.bytesThatFitAnywhere();
        Map<Integer, Wish> byFullNode = new HashMap<>();
        scanner.walk("vacate " + state, draft.groups(), group -> {
            List<Node> leaving = draft.membersOf(group).stream()
                    .filter(node -> node.state() == state)
                    .toList();
            // One that never arrived is not waited for.
            List<Node> free = draft.groupReports.isSettled(group)
                    ? leaving
                    : leaving.stream()
                            .filter(node -> draft.groupReports.isWithout(group, node.id()))
                            .toList();
            if (!free.isEmpty()) {
                best(group, free)
                        .or(() -> anyIsFull || draft.disks.bytesOf(group.id()) > fitAnywhere
                                ? pastTheFull(group, free.getFirst())
                                : Optional.empty())
                        .ifPresentOrElse(swap -> make(group, swap), () -> {
                            if (anyIsFull) {
                                wishes(group, free.getFirst())
                                        .forEach(wish -> byFullNode.putIfAbsent(wish.swap.in.id(), wish));
                            }
                        });
            }
        });
        if (!byFullNode.isEmpty()) {
            scanner.walk("make room " + state, draft.groups(), other -> makeRoom(draft.group(other.id()), byFullNode));
        }
    }

    /// Empty unless every node that could take the group is full.
    private List<Wish> wishes(Group group, Node out) {
        List<Swap> swaps = active().filter(
                        in -> draft.liveness.isHeard(in) && !group.members().contains(in.id()))
                .map(in -> new Swap(out, in))
                .toList();
        Predicate<Swap> isAllowed = swap -> draft.isForcedOut(out) || keepsItsSpread(group, swap);
        if (swaps.stream().filter(swap -> !draft.isFull(swap.in)).anyMatch(isAllowed)) {
            return List.of();
        }
        scanner.weighed(swaps.size());
        return swaps.stream()
                .filter(isAllowed)
                .map(swap -> new Wish(group, swap))
                .toList();
    }

    /// Moves the group off a full node that another waits for. Both swaps are made together, so that nothing else
    /// takes the room, and no group is moved in vain.
    private void makeRoom(Group other, Map<Integer, Wish> byFullNode) {
        for (Node full : draft.membersOf(other)) {
            Wish wish = byFullNode.get(full.id());
            if (wish == null
                    || !wish.group.equals(draft.group(wish.group.id()))
                    || !takesArrivals(full)
                    || !draft.isJustFull(full)
                    || !fits(wish.group, full)) {
                continue;
            }
            if (!draft.groupReports.isSettled(other) || !draft.isInPlace(other) || !allAnswer(other)) {
                return;
            }
            List<Node> takers = draft.nodesOf(other.cell()).stream()
                    .filter(node -> hasRoom(node, other))
                    .toList();
            scanner.weighed(draft.nodesOf(other.cell()).size());
            Optional<Swap> away = bestAmong(takers, other, full, false);
            if (away.isPresent()) {
                make(other, away.get());
                make(wish.group, wish.swap);
                return;
            }
        }
    }

    /// A full node may never have room, so a group that must leave another does not wait for it.
    private Optional<Swap> pastTheFull(Group group, Node out) {
        boolean waits =
                goal(group).stream().anyMatch(node -> !group.members().contains(node.id()) && !canHold(node, group));
        return waits
                ? bestAmong(active().filter(draft.liveness::isHeard).toList(), group, out, draft.isForcedOut(out))
                : Optional.empty();
    }

    /// A silent node is given up only after a long time, and never if its whole zone is gone. So a group that must
    /// leave a draining node does not wait for one: it takes a node that answers, in any cell,
    /// and [#gather] brings it back later. Unless the drain was forced, it still waits rather than make the
    /// spread worse.
    void passOverTheSilent() {
        if (active().noneMatch(draft.liveness::isSilent)) {
            return;
        }
        List<Node> heard = active().filter(draft.liveness::isHeard).toList();
        scanner.walk("pass over", draft.groups(), group -> {
            List<Node> draining = draft.drainingIn(group);
            if (!draining.isEmpty()) {
                boolean forced = draining.stream().anyMatch(draft::isForcedOut);
                heldUp(group, draining)
                        .flatMap(out -> bestAmong(heard, group, out, forced))
                        .ifPresent(swap -> make(group, swap));
            }
        });
    }

    /// Nor does a group that must leave a node wait for a newcomer that its leader cannot call. One move tries each
    /// node once, and stays with the last.
    void passOverTheUnreached() {
        for (Group group : draft.groups()) {
            for (int member : group.members()) {
                if (draft.groupReports.cannotReach(group, member)) {
                    passOver(group, draft.node(member));
                }
            }
        }
    }

    /// Nor does any group wait for a member that has no room for the copy that it needs, as after a replacement.
    void passOverTheCramped() {
        for (Node cramped : active().toList()) {
            List<Group> waiting = draft.disks.unfitOn(cramped).stream()
                    .filter(draft::has)
                    .map(draft::group)
                    .filter(group -> group.members().contains(cramped.id()))
                    .toList();
            scanner.walk("cramped " + cramped.id(), waiting, group -> {
                if (draft.groupReports.isSettled(group) || draft.groupReports.isWithout(group, cramped.id())) {
                    bestAmong(active().filter(draft.liveness::isHeard).toList(), group, cramped, false)
                            .ifPresent(swap -> make(group, swap));
                }
            });
        }
    }

    /// Whether a group that is in place may now go from the one node to the other.
    boolean maySwap(Group group, Node out, Node in) {
        return group.members().contains(out.id())
                && !group.members().contains(in.id())
                && hasRoom(in, group)
                && draft.cells.isSound(after(group, new Swap(out, in)));
    }

    void swap(Group group, Node out, Node in) {
        make(group, new Swap(out, in));
    }

    private void passOver(Group group, Node unreached) {
        List<Node> draining = draft.drainingIn(group);
        if (draining.isEmpty() && draft.absentIn(group).isEmpty()) {
            return;
        }
        List<Node> untried = active().filter(draft.liveness::isHeard)
                .filter(node -> !draft.groupReports.wasPassedOver(group, node.id()))
                .toList();
        bestAmong(untried, group, unreached, draining.stream().anyMatch(draft::isForcedOut))
                .ifPresent(swap -> {
                    draft.groupReports.passOver(group, unreached.id());
                    make(group, swap);
                });
    }

    /// The member to swap out if the group waits for a silent node: that node, if the group is already on its way
    /// there.
    private Optional<Node> heldUp(Group group, List<Node> draining) {
        if (!draft.groupReports.isSettled(group)) {
            return draft.membersOf(group).stream()
                    .filter(node -> draft.liveness.isSilent(node) && draft.groupReports.isWithout(group, node.id()))
                    .findFirst();
        }
        boolean waits = goal(group).stream()
                .anyMatch(node -> !group.members().contains(node.id()) && draft.liveness.isSilent(node));
        return waits ? draining.stream().max(comparing(draft::isForcedOut)) : Optional.empty();
    }

    private Optional<Swap> bestAmong(List<Node> candidates, Group group, Node out, boolean forced) {
        scanner.weighed(candidates.size());
        FailureDomains failureDomains = draft.cells.failureDomains();
        ReplicaCounts shares = draft.shares(draft.kindOf(group));
        return candidates.stream()
                .filter(in -> !group.members().contains(in.id()) && canHold(in, group))
                .map(in -> new Swap(out, in))
                .min(comparingInt((Swap swap) -> failureDomains.cost(after(group, swap)))
                        .thenComparing(swap -> !hasRoom(swap.in, group))
                        .thenComparing(swap -> !draft.belongs(swap.in, group))
                        .thenComparingInt(swap -> shares.held(swap.in)))
                .filter(swap -> hasRoom(swap.in, group))
                .filter(swap -> forced || keepsItsSpread(group, swap));
    }

    private boolean keepsItsSpread(Group group, Swap swap) {
        FailureDomains failureDomains = draft.cells.failureDomains();
        return failureDomains.cost(after(group, swap)) <= failureDomains.cost(draft.membersOf(group))
                || draft.cells.isSound(after(group, swap));
    }

    /// Takes each group that is out of place one step towards a well spread five in its cell.
    void gather() {
        scanner.walk("gather", draft.groups(), group -> {
            if (!draft.isInPlace(group)
                    && draft.groupReports.isSettled(group)
                    && allAnswer(group)
                    && hasATaker(group)) {
                List<Node> members = draft.membersOf(group);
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

    /// While thousands wait for their turn, this spares a look from weighing each.
    private boolean hasATaker(Group group) {
        return draft.nodesOf(group.cell()).stream()
                .anyMatch(node -> arriving.getOrDefault(node.id(), 0) < movesPerNode
                        && !group.members().contains(node.id()));
    }

    /// Evens out how many groups of a kind the nodes of a cell hold.
    void level(int cell, PlacementDraft.Kind kind) {
        Map<Integer, List<Integer>> held = new HashMap<>();
        for (Group group : draft.groupsOf(cell, kind)) {
            group.members()
                    .forEach(node ->
                            held.computeIfAbsent(node, _ -> new ArrayList<>()).add(group.id()));
        }
        // The nodes of a small zone hold the most and can give away the least, which is found out only once.
        Map<Handover, List<Integer>> known = new HashMap<>();
        boolean zonesCount = draft.cells.surviveAnyZone();
        Function<Swap, List<Integer>> candidates = swap -> known.computeIfAbsent(
                new Handover(swap.out.id(), swap.in.zone()),
                _ -> held.getOrDefault(swap.out.id(), List.of()).stream()
                        .filter(id -> !zonesCount || FailureDomains.survivesAnyZone(after(draft.group(id), swap)))
                        .toList());
        boolean moved;
        do {
            moved = levelOnce(cell, kind, candidates);
        } while (moved && weighedToLevel < MOST_WEIGHED_TO_LEVEL);
    }

    private boolean levelOnce(int cell, PlacementDraft.Kind kind, Function<Swap, List<Integer>> candidates) {
        ReplicaCounts shares = draft.shares(kind);
        List<Node> emptiestFirst =
                draft.nodesOf(cell).stream().sorted(comparingInt(shares::held)).toList();
        weighedToLevel += emptiestFirst.size();
        for (Node in : emptiestFirst) {
            for (Node out : emptiestFirst.reversed()) {
                if (!hasRoom(in) || shares.held(out) - shares.held(in) <= Math.max(1, SLACK * shares.held(out))) {
                    break;
                }
                weighedToLevel++;
                Swap swap = new Swap(out, in);
                Optional<Group> movable = candidates.apply(swap).stream()
                        .map(draft::group)
                        .filter(group -> group.members().contains(out.id())
                                && !group.members().contains(in.id()))
                        .filter(group -> draft.groupReports.isSettled(group) && draft.isInPlace(group))
                        .filter(group -> fits(group, in) && draft.bytes.isWelcomeOn(in, group, out))
                        .filter(group -> draft.cells.isSound(after(group, swap)))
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
        scanner.weighed(draft.nodesOf(group.cell()).size());
        ReplicaCounts shares = draft.shares(draft.kindOf(group));
        return draft.cells
                .failureDomains()
                .pick(
                        draft.nodesOf(group.cell()),
                        comparing((Node node) -> !group.members().contains(node.id()))
                                .thenComparing(node -> !hasRoom(node, group))
                                .thenComparingInt(shares::held));
    }

    /// The swap towards the goal that leaves the group best spread. It waits rather than make the spread worse.
    private Optional<Swap> best(Group group, List<Node> leaving) {
        FailureDomains failureDomains = draft.cells.failureDomains();
        int before = failureDomains.cost(draft.membersOf(group));
        Comparator<Swap> bestSpread = comparingInt(swap -> failureDomains.cost(after(group, swap)));
        List<Swap> swaps = goal(group).stream()
                .filter(in -> !group.members().contains(in.id()))
                .flatMap(in -> leaving.stream().map(out -> new Swap(out, in)))
                .sorted(bestSpread)
                .toList();
        return swaps.stream()
                .filter(swap -> hasRoom(swap.in, group))
                .filter(swap -> failureDomains.cost(after(group, swap)) <= before
                        || bestSpread.compare(swap, swaps.getFirst()) == 0)
                .findFirst();
    }

    /// The home changes too if it must, or if another member is home to clearly fewer, of this kind or in all.
    private void make(Group group, Swap swap) {
        ReplicaCounts shares = draft.shares(draft.kindOf(group));
        Group next = group.swap(swap.out.id(), swap.in.id());
        Node home = draft.node(group.home());
        Node neediest = draft.membersOf(next).stream()
                .filter(node -> draft.belongs(node, next) && draft.liveness.isHeard(node))
                .min(comparingInt(shares::homes).thenComparingInt(draft::allHomes))
                .orElse(swap.in);
        int surplus = shares.homes(home) - shares.homes(neediest);
        boolean stays = !home.equals(swap.out)
                && (surplus < 1 || (surplus == 1 && draft.allHomes(home) - draft.allHomes(neediest) <= 1));
        draft.set(stays ? next : next.homedAt(neediest.id()));
        draft.groupReports.membersChanged(group.id(), Integer.MAX_VALUE);
        arriving.merge(swap.in.id(), 1, Integer::sum);
        draft.disks.claim(group.id(), swap.in.id());
    }

    private Stream<Node> active() {
        return draft.cells.byNumber().values().stream().flatMap(List::stream);
    }

    private List<Node> after(Group group, Swap swap) {
        return draft.membersOf(group.swap(swap.out.id(), swap.in.id()));
    }

    private boolean hasRoom(Node node, Group group) {
        return hasRoom(node) && fits(group, node);
    }

    private boolean fits(Group group, Node node) {
        return holdsACopy(node, group) || draft.disks.fits(group.id(), node);
    }

    /// Whether it will have room once the groups that are on their way to it have arrived, as far as is known.
    private boolean canHold(Node node, Group group) {
        return !draft.isFull(node) && (holdsACopy(node, group) || draft.disks.fitsAlone(group.id(), node));
    }

    private boolean holdsACopy(Node node, Group group) {
        return draft.groupReports.voters(group).contains(node.id())
                && !draft.disks.unfitOn(node).contains(group.id());
    }

    private boolean hasRoom(Node node) {
        return takesArrivals(node) && !draft.isFull(node);
    }

    private boolean takesArrivals(Node node) {
        return draft.mayBeGivenGroups(node) && arriving.getOrDefault(node.id(), 0) < movesPerNode;
    }

    private boolean allAnswer(Group group) {
        return draft.membersOf(group).stream().allMatch(draft.liveness::isHeard);
    }
}
