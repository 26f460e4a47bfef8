package io.landfall.core.directory;

import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNull;

import io.landfall.core.directory.LeaderPlan.Candidate;
import io.landfall.core.directory.LeaderPlan.Entry;
import io.landfall.core.directory.LeaderPlan.Move;
import io.landfall.core.directory.PlacementDraft.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/// What some nodes of a cell lead on each of their loops, as a [LeaderPlan] tries its moves. A *lane* is the same
/// loop on each node, and a *burden* is a weight divided by its node's share of the best one's capacity.
///
/// A group runs on the same loop wherever it is led, and the busiest loop sets the pace for every booking that
/// touches it. So it is lanes that must be even, not nodes.
final class Lanes {
    /// A move must leave less than this share of the difference that it is meant to remove.
    private static final double CLEARLY_LESS = 0.8;

    /// As multiples of the average: where evening out starts, and where it stops.
    private static final double UNEVEN = 1.15;

    private static final double EVEN = 1.05;
    private static final double LEAST_GAIN = 0.05;

    private static final class Tally {
        final double speed;
        final double[] byLane;
        double total;
        int groups;

        Tally(double speed, int loops) {
            this.speed = speed;
            byLane = new double[loops];
        }
    }

    private final Map<Integer, Tally> byNode = new TreeMap<>();
    private final Tally all;
    private final ToDoubleFunction<Entry> weight;

    Lanes(List<Candidate> nodes, int loops, ToDoubleFunction<Entry> weight) {
        this.weight = weight;
        double best = nodes.stream().mapToDouble(Candidate::capacity).max().orElse(1);
        nodes.forEach(node -> byNode.put(node.id(), new Tally(node.capacity() / best, loops)));
        all = new Tally(byNode.values().stream().mapToDouble(node -> node.speed).sum(), loops);
    }

    boolean has(int node) {
        return byNode.containsKey(node);
    }

    void add(Entry group, int node) {
        count(group, of(node), 1);
        count(group, all, 1);
    }

    private Move move(Entry group, int to) {
        count(group, of(group.home()), -1);
        count(group, of(to), 1);
        return new Move(group.group(), to);
    }

    private void count(Entry group, Tally tally, int sign) {
        tally.byLane[laneOf(group)] += sign * weight.applyAsDouble(group);
        tally.total += sign * weight.applyAsDouble(group);
        tally.groups += sign;
    }

    List<Entry> heaviestFirst(List<Entry> groups) {
        return groups.stream().sorted(comparingDouble(weight).reversed()).toList();
    }

    /// Of those nodes, the member that would be least burdened with the group.
    Optional<Integer> leastBurdened(Entry group, List<Integer> among) {
        return among.stream()
                .filter(group.group().members()::contains)
                .min(comparingDouble(node -> crowding(group, of(node)) + 2 * burdenOf(group, node)));
    }

    /// Whether the node has less than that part of its share, both by number and by weight.
    boolean hasLessThan(double part, int node) {
        double share = part * of(node).speed / all.speed;
        return of(node).groups < share * all.groups && of(node).total < share * all.total;
    }

    /// Gives those nodes what the others have beyond their shares, in one pass.
    List<Move> shareOut(List<Entry> groups, List<Integer> takers) {
        List<Move> moves = new ArrayList<>();
        for (Entry group : heaviestFirst(groups)) {
            double here = crowding(group, of(group.home()));
            if (group.kind() != Kind.DIRECTORY && here - burdenOf(group, group.home()) > crowding(group, all)) {
                leastBurdened(group, takers)
                        .filter(to -> 2 * burdenOf(group, to) < CLEARLY_LESS * (here - crowding(group, of(to))))
                        .ifPresent(to -> moves.add(move(group, to)));
            }
        }
        return moves;
    }

    /// The burden on the group's loop and on all loops together, so that few groups get nodes of their own.
    private double crowding(Entry group, Tally node) {
        return (node.byLane[laneOf(group)] + node.total) / node.speed;
    }

    /// Takes each group to the member with the least burden, if that is clearly better.
    ///
    /// @param others also counts these moves, and breaks ties
    List<Move> separate(List<Entry> groups, Lanes others) {
        List<Move> moves = new ArrayList<>();
        for (Entry group : groups) {
            ToDoubleFunction<Integer> after = node -> burden(0, node) + burdenOf(group, node);
            membersOf(group)
                    .min(comparingDouble(after).thenComparingDouble(node -> others.of(node).total))
                    .filter(to -> after.applyAsDouble(to) < CLEARLY_LESS * burden(0, group.home()))
                    .ifPresent(to -> {
                        others.move(group, to);
                        moves.add(move(group, to));
                    });
        }
        return moves;
    }

    /// The moves that would relieve the lane's busiest nodes, or none if they would gain little. A shard is the
    /// last resort, since its handover holds up a share of all bookings.
    List<Move> evenOut(int lane, List<Entry> movable, int mostMoves) {
        double average = all.byLane[lane] / all.speed;
        if (peak(lane) <= UNEVEN * average) {
            return List.of();
        }
        List<Entry> left = new ArrayList<>(
                movable.stream().filter(group -> laneOf(group) == lane).toList());
        List<Move> moves = new ArrayList<>();
        double excess = excess(lane, average);
        while (moves.size() < mostMoves && peak(lane) > EVEN * average) {
            Optional<Step> best = bestRelief(lane, left, Kind.COLLECTION)
                    .or(() -> peak(lane) > UNEVEN * average ? bestRelief(lane, left, Kind.SHARD) : Optional.empty());
            if (best.isEmpty()) {
                break;
            }
            left.remove(best.get().group);
            moves.add(move(best.get().group, best.get().to));
        }
        boolean gains = moves.size() == mostMoves || excess - excess(lane, average) >= LEAST_GAIN * average;
        return gains ? moves : List.of();
    }

    private record Step(Entry group, int to) {}

    /// The move off the busiest node that leaves the busier of its two nodes least busy, if that is clearly less
    /// than now.
    private Optional<Step> bestRelief(int lane, List<Entry> movable, Kind kind) {
        int from = busiest(lane);
        return movable.stream()
                .filter(group -> group.kind() == kind && group.home() == from && group.load() > 0)
                .flatMap(group -> membersOf(group).map(to -> new Step(group, to)))
                .filter(step ->
                        burdenOf(step.group, step.to) < CLEARLY_LESS * (burden(lane, from) - burden(lane, step.to)))
                .min(comparingDouble((Step step) -> Math.max(
                                burden(lane, from) - burdenOf(step.group, from),
                                burden(lane, step.to) + burdenOf(step.group, step.to)))
                        .thenComparingDouble(step -> burden(lane, step.to)));
    }

    double heaviestTotal() {
        return byNode.values().stream().mapToDouble(node -> node.total).max().orElseThrow();
    }

    double peak(int lane) {
        return burden(lane, busiest(lane));
    }

    private double excess(int lane, double average) {
        return byNode.keySet().stream()
                .mapToDouble(node -> Math.max(0, burden(lane, node) - average))
                .sum();
    }

    private int busiest(int lane) {
        return byNode.keySet().stream()
                .max(comparingDouble(node -> burden(lane, node)))
                .orElseThrow();
    }

    private Stream<Integer> membersOf(Entry group) {
        return group.group().members().stream().filter(this::has);
    }

    private double burden(int lane, int node) {
        return of(node).byLane[lane] / of(node).speed;
    }

    private double burdenOf(Entry group, int node) {
        return weight.applyAsDouble(group) / of(node).speed;
    }

    private int laneOf(Entry group) {
        return group.group().id() % all.byLane.length;
    }

    private Tally of(int node) {
        return requireNonNull(byNode.get(node));
    }
}
