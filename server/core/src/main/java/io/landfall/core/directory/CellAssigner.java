package io.landfall.core.directory;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;

import io.landfall.core.directory.Catalog.Group;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// Decides which cell each group is bound for. That moves nothing by itself: [ReplicaBalancer] then takes the group
/// there.
final class CellAssigner {
    /// A cell may have this many times the groups of another, for each node.
    private static final double SLACK = 1.1;

    /// A hot collection changes cells only if that leaves both cells below this share of the hotter one's load.
    private static final double WORTH_A_COPY = 0.85;

    /// Choosing one group weighs all those of its cell, and a look runs on the leader's loop. One that outlasted an
    /// election would never be logged, and the next leader would begin it again. So the rest waits for later looks.
    private static final int MOST_WEIGHED_IN_A_LOOK = 40_000;

    private final PlacementDraft draft;
    private final MoveHysteresis hysteresis;
    private final Predicate<Group> isKept;
    private int weighed;

    /// @param isKept says which groups have their cell from a [Gathering].
    CellAssigner(PlacementDraft draft, MoveHysteresis hysteresis, Predicate<Group> isKept) {
        this.isKept = isKept;
        this.draft = draft;
        this.hysteresis = hysteresis;
    }

    /// A group whose cell has been broken up goes where most of its members went.
    void adoptStrays() {
        for (Group group : draft.groups()) {
            if (draft.nodesOf(group.cell()).isEmpty()) {
                draft.cells.byNumber().keySet().stream()
                        .min(comparingLong((Integer cell) -> -membersIn(cell, group))
                                .thenComparingInt(draft::countOf))
                        .ifPresent(cell -> draft.set(group.boundFor(cell)));
            }
        }
    }

    /// Gives each cell groups of this kind in proportion to its nodes.
    void level(List<Integer> cells, PlacementDraft.Kind kind) {
        Map<Integer, Integer> counts = new HashMap<>();
        cells.forEach(cell -> counts.put(cell, (int) movableIn(cell, kind).count()));
        while (cells.size() > 1 && weighed < MOST_WEIGHED_IN_A_LOOK) {
            int from = cells.stream()
                    .max(comparingDouble(cell -> perNode(cell, counts, -1)))
                    .orElseThrow();
            int to = cells.stream()
                    .min(comparingDouble(cell -> perNode(cell, counts, 1)))
                    .orElseThrow();
            double surplus = perNode(from, counts, 0) - perNode(to, counts, 0);
            if (perNode(from, counts, -1) < perNode(to, counts, 1)
                    || perNode(from, counts, 0) <= SLACK * perNode(to, counts, 0)) {
                return;
            }
            // Each group should take its share of the difference in load along.
            double wanted = (loadPerNode(from) - loadPerNode(to)) / surplus;
            int[] crowding = crowdingByLoop(from, to, kind);
            Optional<Group> chosen = movableIn(from, kind)
                    .filter(group -> hysteresis.mayMove(group) && draft.bytes.isWelcomeIn(to, group))
                    .min(Comparator.comparing(isKept::test)
                            .thenComparingLong(group -> -membersIn(to, group))
                            .thenComparingInt(group -> crowding[group.id() % crowding.length])
                            .thenComparing(draft.nearest(wanted)));
            if (chosen.isEmpty()) {
                return;
            }
            weighed += draft.countOf(from);
            draft.set(chosen.get().boundFor(to));
            counts.merge(from, -1, Integer::sum);
            counts.merge(to, 1, Integer::sum);
        }
    }

    /// Pairs the hottest cells with the coolest, and passes on one collection if that helps enough. [#level] may
    /// then send a cold one back.
    void spreadHeat(List<Integer> cells, IntPredicate mayTake) {
        List<Integer> coolestFirst = new ArrayList<>(cells);
        Map<Integer, Double> loads = new HashMap<>();
        cells.forEach(cell -> loads.put(cell, loadPerNode(cell)));
        coolestFirst.sort(Comparator.comparing(cell -> loads.getOrDefault(cell, 0.0)));
        while (coolestFirst.size() > 1) {
            int from = coolestFirst.removeLast();
            int to = coolestFirst.removeFirst();
            double limit = WORTH_A_COPY * loadPerNode(from);
            if (!hysteresis.isBusy(loadPerNode(from)) || loadPerNode(to) > limit) {
                return;
            }
            movableIn(from, PlacementDraft.Kind.COLLECTION)
                    .filter(group -> hysteresis.mayMove(group) && draft.bytes.isWelcomeIn(to, group))
                    .min(comparingDouble(group -> peakAfter(group, to)))
                    .filter(group -> peakAfter(group, to) < limit)
                    .filter(_ -> mayTake.test(to) && hysteresis.hasLastedForACopy("cell " + from))
                    .ifPresent(group -> {
                        hysteresis.moved(group);
                        draft.set(group.boundFor(to));
                    });
        }
    }

    /// A gathering can take other shards, and a new cell needs some before it can have a gathering.
    private Stream<Group> movableIn(int cell, PlacementDraft.Kind kind) {
        return draft.groupsOf(cell, kind).stream()
                .filter(group -> kind == PlacementDraft.Kind.SHARD || !isKept.test(group));
    }

    /// A group's number fixes its loop. So each cell needs groups of every remainder, or some of its loops would idle.
    private int[] crowdingByLoop(int from, int to, PlacementDraft.Kind kind) {
        int[] crowding = new int[ReplicaCounts.USUAL_LOOPS];
        draft.groupsOf(to, kind).forEach(group -> crowding[group.id() % crowding.length]++);
        draft.groupsOf(from, kind).forEach(group -> crowding[group.id() % crowding.length]--);
        return crowding;
    }

    private double peakAfter(Group group, int to) {
        double load = draft.groupReports.load(group);
        return Math.max(loadPerNode(group.cell()) - load / size(group.cell()), loadPerNode(to) + load / size(to));
    }

    private double perNode(int cell, Map<Integer, Integer> counts, int change) {
        return (counts.getOrDefault(cell, 0) + change) / size(cell);
    }

    private double loadPerNode(int cell) {
        return draft.loadOf(cell) / size(cell);
    }

    private double size(int cell) {
        return draft.nodesOf(cell).size();
    }

    private long membersIn(int cell, Group group) {
        return draft.membersOf(group).stream()
                .filter(node -> node.isActive() && node.cell() == cell)
                .count();
    }
}
