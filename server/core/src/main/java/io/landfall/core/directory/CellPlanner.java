package io.landfall.core.directory;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import io.landfall.core.directory.Catalog.Node;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/// Divides the active nodes into cells. A cell is five well spread nodes and a share of those left over.
///
/// A group lives within one cell, so a node has four to eight Raft peers however large the cluster is.
final class CellPlanner {
    /// A spread over machines is not bought at any price: one small machine would otherwise get every group of a
    /// thousand nodes. Surviving the loss of a zone is promised, so that is bought
    /// whenever any five nodes allow it.
    private static final int MOST_NODES_FOR_ONE_SET = 25;

    private static final Comparator<Node> OLDEST = comparingInt(Node::id);

    private final List<Node> active;
    private final FailureDomains failureDomains;
    private final boolean surviveAnyZone;
    private final int bar;
    private final SortedMap<Integer, List<Node>> byNumber;

    CellPlanner(Collection<Node> nodes) {
        active = nodes.stream().filter(Node::isActive).toList();
        failureDomains = new FailureDomains(active);
        surviveAnyZone = survivesAnyZone(active);
        int sets = Math.ceilDiv(active.size(), MOST_NODES_FOR_ONE_SET);
        if (surviveAnyZone) {
            while (sets > 1 && !deal(sets).stream().allMatch(this::survivesAnyZone)) {
                sets--;
            }
        }
        bar = deal(sets).stream()
                .mapToInt(cell -> failureDomains.cost(failureDomains.pick(cell, OLDEST)))
                .max()
                .orElse(0);
        byNumber = active.stream().collect(groupingBy(Node::cell, TreeMap::new, toCollection(ArrayList::new)));
    }

    FailureDomains failureDomains() {
        return failureDomains;
    }

    SortedMap<Integer, List<Node>> byNumber() {
        return byNumber;
    }

    /// Whether these are five nodes as well spread as this cluster allows.
    boolean isSound(List<Node> set) {
        return set.size() == FailureDomains.MEMBERS && failureDomains.cost(set) <= bar;
    }

    /// If so, then every sound set does.
    boolean surviveAnyZone() {
        return surviveAnyZone;
    }

    private boolean survivesAnyZone(List<Node> cell) {
        return FailureDomains.survivesAnyZone(failureDomains.pick(cell, OLDEST));
    }

    /// The few nodes that must change cells now that others have come or gone. A sound cell keeps its five oldest.
    /// A broken one is mended from the spare nodes or broken up, and five spare nodes make a new one.
    List<Node> mend() {
        SortedMap<Integer, List<Node>> next = new TreeMap<>();
        SortedMap<Integer, List<Node>> broken = new TreeMap<>();
        List<Node> spare = new ArrayList<>();
        byNumber.forEach((number, cell) -> {
            List<Node> core = failureDomains.pick(cell, OLDEST);
            if (number == Node.NO_CELL) {
                spare.addAll(cell);
            } else if (isSound(core)) {
                next.put(number, core);
                cell.stream().filter(node -> !core.contains(node)).forEach(spare::add);
            } else {
                broken.put(number, cell);
            }
        });
        broken.forEach((number, cell) -> {
            spare.addAll(cell);
            take(spare, comparing(node -> node.cell() != number), number, next);
        });
        int unused = Math.max(0, byNumber.lastKey() + 1);
        while (take(spare, OLDEST, unused, next)) {
            unused++;
        }
        for (Node node : spare) {
            next.getOrDefault(node.cell(), neediest(next.values(), node)).add(node);
        }
        List<Node> changed = new ArrayList<>();
        next.forEach((number, cell) ->
                cell.stream().filter(node -> node.cell() != number).forEach(node -> changed.add(node.inCell(number))));
        return changed;
    }

    private boolean take(List<Node> spare, Comparator<Node> preference, int number, Map<Integer, List<Node>> cells) {
        List<Node> core = failureDomains.pick(spare, preference);
        if (isSound(core)) {
            spare.removeAll(core);
            cells.put(number, core);
        }
        return isSound(core);
    }

    /// The smallest cell, and of those the one with least of this node's zone.
    private static List<Node> neediest(Collection<List<Node>> cells, Node node) {
        return cells.stream()
                .min(Comparator.<List<Node>>comparingInt(List::size)
                        .thenComparingLong(cell -> cell.stream()
                                .filter(other -> other.zone().equals(node.zone()))
                                .count()))
                .orElseThrow();
    }

    /// Deals the nodes like cards, sorted by zone and machine, so that each cell gets an even share of both.
    private List<List<Node>> deal(int count) {
        Map<String, Long> zoneSizes = active.stream().collect(groupingBy(Node::zone, counting()));
        List<Node> sorted = active.stream()
                .sorted(comparing((Node node) -> -zoneSizes.getOrDefault(node.zone(), 0L))
                        .thenComparing(Node::zone)
                        .thenComparing(Node::machine)
                        .thenComparing(OLDEST))
                .toList();
        List<List<Node>> cells = new ArrayList<>();
        for (int i = 0; i < sorted.size(); i++) {
            if (i < count) {
                cells.add(new ArrayList<>());
            }
            cells.get(i % count).add(sorted.get(i));
        }
        return cells;
    }
}
