package io.landfall.core.directory;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Catalog.Node;
import io.landfall.core.directory.PlacementDraft.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Says who should lead in one cell, from its nodes' zones, health and capacity and its groups' loads. It has no
/// clock and no memory. See `journal/leader-plan.md`.
///
/// Invariant: applied again and again to the same inputs, it soon asks for no move. Each move that is not forced
/// takes load from a fuller place to one that stays clearly less full.
///
/// A home is only a wish. A group whose home is dead or sick is led elsewhere, with no word from the directory.
///
/// @param nodes the cell's active ones
/// @param loops how many each is taken to have
record LeaderPlan(List<Candidate> nodes, List<Entry> groups, int loops) {
    /// @param isFit whether it is neither silent nor sick
    /// @param capacity see [NodeReports]
    record Candidate(Node node, boolean isPreferred, boolean isFit, double capacity) {
        int id() {
            return node.id();
        }
    }

    /// @param leader as last reported, or -1
    /// @param load in messages a second
    record Entry(Group group, Kind kind, int leader, double load) {
        int home() {
            return group.home();
        }
    }

    record Move(Group group, int to) {}

    /// A place in an order goes to a node that has this many times the capacity of the one that holds it.
    static final double CLEARLY_BETTER = 1.25;

    /// A role takes more. An idle machine's steal is understated, so the nodes that have none look better than
    /// they are.
    private static final double BETTER_FOR_A_ROLE = 1.5;

    /// A node is left out if it has less than this part of its share, both by number and by load.
    private static final double LEFT_OUT = 0.25;

    /// A collection is hot at this many times the average one's load.
    private static final double HOT = 4;

    /// The third of a gathered cell's order leads the directory, so that one death takes neither it nor the
    /// deputy with the leader.
    private static final int PLACE_OF_THE_DIRECTORY = 2;

    /// The nodes of the preferred zones if the cell has any, and of those the fit ones. If none is fit they all
    /// stay homes, so that their groups come back as soon as they can.
    List<Candidate> eligible() {
        return ifAny(ifAny(nodes, Candidate::isPreferred), Candidate::isFit);
    }

    /// Those that may be first in a gathered cell's order. It must have a leader, so fitness comes before the zones.
    List<Integer> mayLeadAll() {
        return ids(bestOf(nodes));
    }

    private static List<Candidate> bestOf(List<Candidate> some) {
        return ifAny(ifAny(some, Candidate::isFit), Candidate::isPreferred);
    }

    /// The moves that cannot wait: of groups whose homes may not lead them, and to nodes that have been left out.
    ///
    /// @param isByRole whether one node is to lead the shards, and another the rest
    /// @param mayShare false while groups are changing members, which brings a new node its homes
    List<Move> required(boolean isByRole, boolean mayShare) {
        List<Candidate> eligible = eligible();
        if (isByRole && eligible.size() > 1) {
            Candidate ofShards = holderOf(Kind.SHARD, eligible.reversed());
            Candidate ofTheRest = holderOf(Kind.COLLECTION, without(eligible, ofShards.id()));
            return groups.stream()
                    .map(each -> new Move(each.group, (each.kind == Kind.SHARD ? ofShards : ofTheRest).id()))
                    .filter(move ->
                            move.to != move.group.home() && move.group.members().contains(move.to))
                    .toList();
        }
        boolean hasPreference = nodes.stream().anyMatch(Candidate::isPreferred);
        List<Move> moves = new ArrayList<>();
        Lanes lanes = new Lanes(eligible, loops, weights());
        List<Entry> homeless = new ArrayList<>();
        List<Entry> atHome = new ArrayList<>();
        groups.forEach(each -> (lanes.has(each.home()) ? atHome : homeless).add(each));
        atHome.forEach(each -> lanes.add(each, each.home()));
        for (Entry each : lanes.heaviestFirst(homeless)) {
            if (hasPreference) {
                lanes.leastBurdened(each, ids(eligible)).ifPresent(to -> {
                    lanes.add(each, to);
                    moves.add(new Move(each.group, to));
                });
            } else if (lanes.has(each.leader)) {
                lanes.add(each, each.leader);
            }
        }
        if (mayShare && moves.isEmpty()) {
            List<Integer> leftOut = eligible.stream()
                    .filter(node -> node.isFit && lanes.hasLessThan(LEFT_OUT, node.id()))
                    .map(Candidate::id)
                    .toList();
            moves.addAll(leftOut.isEmpty() ? List.of() : lanes.shareOut(atHome, leftOut));
        }
        return moves;
    }

    /// The node that has most groups of that kind keeps the role, so that the others stay put when one is
    /// replaced.
    private Candidate holderOf(Kind kind, List<Candidate> among) {
        Map<Integer, Long> homes = groups.stream()
                .filter(each -> each.kind == kind)
                .collect(Collectors.groupingBy(Entry::home, Collectors.counting()));
        Map<Integer, Long> others = groups.stream()
                .filter(each -> each.kind != kind && each.kind != Kind.DIRECTORY)
                .collect(Collectors.groupingBy(Entry::home, Collectors.counting()));
        double best = among.stream().mapToDouble(Candidate::capacity).max().orElseThrow();
        return among.stream()
                .filter(node -> node.capacity * BETTER_FOR_A_ROLE > best)
                .min(comparing((Candidate node) -> -homes.getOrDefault(node.id(), 0L))
                        .thenComparing(node -> others.getOrDefault(node.id(), 0L)))
                .orElseThrow();
    }

    /// An idle cell is shared out by number, with the shards as half of the whole: a booking costs its shard
    /// about as much as its collections.
    private ToDoubleFunction<Entry> weights() {
        long shards = groups.stream().filter(each -> each.kind == Kind.SHARD).count();
        double ofAShard = Math.max(1, (double) (groups.size() - shards) / Math.max(1, shards));
        return each -> each.load + (each.kind == Kind.SHARD ? ofAShard : 1);
    }

    /// The moves that would even out the load, for each reason that there is: first the hot collections over the
    /// nodes, and then the rest over each lane. Each handover delays some bookings, so a cell that is nearly even
    /// is left alone.
    ///
    /// A load counts for the group's home, whoever leads just now, so a restart or an election moves no home. But
    /// the groups of a node that is not fit burden whoever has taken them.
    ///
    /// @param leastOfANode if none leads this much, there is nothing to gain
    /// @param leastOfALane a lane with less on its busiest loop has time to spare, however uneven it is
    List<Relief> relief(Predicate<Entry> mayMove, double leastOfANode, double leastOfALane, int mostMoves) {
        Lanes lanes = new Lanes(eligible(), loops, Entry::load);
        Lanes heat = new Lanes(eligible(), 1, Entry::load);
        double usual = groups.stream()
                .filter(each -> each.kind == Kind.COLLECTION)
                .mapToDouble(Entry::load)
                .average()
                .orElse(0);
        List<Entry> hot = new ArrayList<>();
        List<Entry> movable = new ArrayList<>();
        for (Entry each : groups) {
            int at = lanes.has(each.home()) ? each.home() : each.leader;
            boolean isHot = each.kind == Kind.COLLECTION && each.load > HOT * usual;
            if (lanes.has(at)) {
                Entry placed = new Entry(each.group.homedAt(at), each.kind, each.leader, each.load);
                lanes.add(placed, at);
                if (isHot) {
                    heat.add(placed, at);
                }
                if (each.kind != Kind.DIRECTORY && mayMove.test(each)) {
                    (isHot ? hot : movable).add(placed);
                }
            }
        }
        if (lanes.heaviestTotal() < leastOfANode) {
            return List.of();
        }
        List<Relief> reliefs = new ArrayList<>();
        reliefs.add(new Relief("heat", heat.separate(hot, lanes)));
        for (int lane = 0; lane < loops; lane++) {
            if (lanes.peak(lane) >= leastOfALane) {
                reliefs.add(new Relief("loop " + lane, lanes.evenOut(lane, movable, Math.ceilDiv(mostMoves, loops))));
            }
        }
        return reliefs.stream().filter(relief -> !relief.moves.isEmpty()).toList();
    }

    record Relief(String reason, List<Move> moves) {}

    /// The order of a gathered cell. Each node keeps its place unless it is unfit or another is clearly better,
    /// and a leader that loses its place goes behind the other fit ones.
    ///
    /// @param before the order so far, if any
    /// @param first the node that is to lead if it may, or -1 for the best
    List<Integer> order(List<Integer> before, int first) {
        int directory = directory().map(Entry::home).orElse(-1);
        List<Candidate> left = new ArrayList<>(nodes);
        // So the directory's node comes to be the leader or the deputy only if no other will do.
        left.sort(comparingInt(node -> before.isEmpty() || node.id() != before.getFirst()
                ? (node.id() == directory ? nodes.size() : before.indexOf(node.id()))
                : nodes.size() + 1));
        List<Integer> order = new ArrayList<>();
        while (!left.isEmpty()) {
            List<Candidate> best = bestOf(left);
            double most = best.stream().mapToDouble(Candidate::capacity).max().orElseThrow();
            int wanted = order.isEmpty() ? first : order.size() == PLACE_OF_THE_DIRECTORY ? directory : -1;
            Predicate<Candidate> willDo =
                    node -> order.size() >= PLACE_OF_THE_DIRECTORY || node.capacity * CLEARLY_BETTER > most;
            Candidate next = Stream.concat(
                            best.stream().filter(node -> node.id() == wanted),
                            best.stream().filter(willDo))
                    .findFirst()
                    .orElseThrow();
            order.add(next.id());
            left.remove(next);
        }
        return order;
    }

    /// The plan for one gathering, where another of the cell has that order. It keeps off that one's leader, unless
    /// no other node may lead, and prefers another deputy.
    LeaderPlan beside(List<Integer> order) {
        boolean hasChoice = eligible().size() > 1;
        List<Candidate> left = nodes.stream()
                .map(node -> new Candidate(
                        node.node,
                        node.isPreferred,
                        node.isFit && !(hasChoice && order.indexOf(node.id()) == 0),
                        order.indexOf(node.id()) == 1 ? node.capacity / 2 : node.capacity))
                .toList();
        return new LeaderPlan(left, groups, loops);
    }

    /// The same, if that node has only such a share of its capacity.
    LeaderPlan withShareOf(int id, double share) {
        List<Candidate> left = nodes.stream()
                .map(node -> node.id() == id
                        ? new Candidate(node.node, node.isPreferred, node.isFit, node.capacity * share)
                        : node)
                .toList();
        return new LeaderPlan(left, groups, loops);
    }

    /// Takes the directory to the third of that order, or as near to it as the preferred zones allow.
    Optional<Move> ofTheDirectory(List<Integer> order) {
        List<Integer> eligible = ids(eligible());
        return directory()
                .flatMap(directory -> order.subList(0, PLACE_OF_THE_DIRECTORY + 1).reversed().stream()
                        .filter(eligible::contains)
                        .findFirst()
                        .filter(to -> to != directory.home())
                        .map(to -> new Move(directory.group, to)));
    }

    private Optional<Entry> directory() {
        return groups.stream()
                .limit(1)
                .filter(each -> each.kind == Kind.DIRECTORY)
                .findFirst();
    }

    /// The node that was last reported to lead most of the groups, or -1.
    int mainLeader() {
        return groups.stream().collect(Collectors.groupingBy(Entry::leader, Collectors.counting())).entrySet().stream()
                .filter(led -> 2 * led.getValue() > groups.size())
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(-1);
    }

    private static List<Candidate> ifAny(List<Candidate> nodes, Predicate<Candidate> test) {
        List<Candidate> some = nodes.stream().filter(test).toList();
        return some.isEmpty() ? nodes : some;
    }

    private static List<Candidate> without(List<Candidate> nodes, int id) {
        return nodes.stream().filter(node -> node.id() != id).toList();
    }

    private static List<Integer> ids(List<Candidate> nodes) {
        return nodes.stream().map(Candidate::id).toList();
    }
}
