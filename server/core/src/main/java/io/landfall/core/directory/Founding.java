package io.landfall.core.directory;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.landfall.core.directory.Catalog.Event;
import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Catalog.Node;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/// Lays out the founders' cells, the directory and the ledger's shards.
///
/// This code is part of the stored format. Every node runs it at each start, and another result would give those groups
/// a second set of founders. So it shares nothing with [CellPlanner], [FailureDomains] and [InitialPlacer], which are
/// free to change. A better layout needs a new [FoundingRule].
final class Founding {
    private static final int MEMBERS = 5;
    private static final int MOST_IN_A_ZONE = 2;
    private static final int NODES_FOR_ONE_SET = 25;
    private static final int LOOPS = 4;
    private static final int SHARED_MACHINE = 100;
    private static final int FATAL_ZONE = 10_000;
    private static final Comparator<Node> OLDEST = comparingInt(Node::id);

    private final List<Node> byZoneAndMachine;
    private final int crowdedZone;
    private final int[] shardsHeld;
    private final int[][] homesByLoop;
    private final Map<String, Integer> homesByMachine = new HashMap<>();

    private Founding(List<Node> founders) {
        Map<String, Long> zoneSizes = founders.stream().collect(groupingBy(Node::zone, counting()));
        byZoneAndMachine = founders.stream()
                .sorted(comparing((Node node) -> -zoneSizes.getOrDefault(node.zone(), 0L))
                        .thenComparing(Node::zone)
                        .thenComparing(Node::machine)
                        .thenComparing(OLDEST))
                .toList();
        crowdedZone = zoneSizes.size() >= 3 ? FATAL_ZONE : 1;
        shardsHeld = new int[founders.size()];
        homesByLoop = new int[founders.size()][LOOPS];
    }

    /// These groups count as born at once. If the forming is cut short, it has to be done again on empty nodes.
    static List<Event> layOut(List<Node> founders, IntToLongFunction runOf, int ledgerShards, FoundingRule rule) {
        Founding founding = new Founding(founders);
        List<List<Node>> cells = founding.cells(rule);
        List<Node> nodes = cells.stream().flatMap(List::stream).sorted(OLDEST).toList();
        List<Event> events = new ArrayList<>(nodes);
        for (int id = Catalog.DIRECTORY; id <= ledgerShards; id++) {
            Node home = founding.home(id, nodes);
            List<Integer> members = founding.members(home, cells.get(home.cell()));
            Catalog.Birth birth = new Catalog.Birth(
                    members, members.stream().map(runOf::applyAsLong).toList(), true);
            String name = id == Catalog.DIRECTORY ? "directory/0" : "ledger/" + (id - 1);
            events.add(new Group(id, name, birth, members, home.id(), home.cell()));
            if (id != Catalog.DIRECTORY) {
                founding.countShard(id, home, members);
            }
        }
        return events;
    }

    /// As many cells as can each have five nodes that are as well spread as those of a few large cells.
    private List<List<Node>> cells(FoundingRule rule) {
        int few = Math.ceilDiv(byZoneAndMachine.size(), NODES_FOR_ONE_SET);
        List<List<Node>> large = switch (rule) {
            case CELLS_FIRST -> deal(few);
            case ZONES_FIRST -> survivesAnyZone(byZoneAndMachine) ? dealUpTo(few, this::survivesAnyZone) : deal(few);
        };
        int bar = large.stream().mapToInt(this::cost).max().orElseThrow();
        return dealUpTo(Math.max(1, byZoneAndMachine.size() / MEMBERS), cell -> cost(cell) <= bar);
    }

    private List<List<Node>> dealUpTo(int most, Predicate<List<Node>> isSound) {
        int count = most;
        while (count > 1 && !deal(count).stream().allMatch(isSound)) {
            count--;
        }
        return deal(count);
    }

    private List<List<Node>> deal(int count) {
        return IntStream.range(0, count)
                .mapToObj(cell -> IntStream.iterate(cell, i -> i < byZoneAndMachine.size(), i -> i + count)
                        .mapToObj(i -> byZoneAndMachine.get(i).inCell(cell))
                        .toList())
                .toList();
    }

    private Node home(int group, List<Node> nodes) {
        return Collections.min(
                nodes,
                comparingInt((Node node) -> IntStream.of(homesByLoop[node.id()]).sum())
                        .thenComparingInt(node -> homesByLoop[node.id()][group % LOOPS])
                        .thenComparingInt(node -> shardsHeld[node.id()])
                        .thenComparingInt(node -> homesByMachine.getOrDefault(node.machine(), 0))
                        .thenComparing(OLDEST));
    }

    private List<Integer> members(Node home, List<Node> cell) {
        Comparator<Node> preference = comparing((Node node) -> !node.equals(home))
                .thenComparingInt(node -> shardsHeld[node.id()])
                .thenComparing(OLDEST);
        return bestFive(cell, preference).stream().map(Node::id).sorted().toList();
    }

    private void countShard(int group, Node home, List<Integer> members) {
        members.forEach(member -> shardsHeld[member]++);
        homesByLoop[home.id()][group % LOOPS]++;
        homesByMachine.merge(home.machine(), 1, Integer::sum);
    }

    private boolean survivesAnyZone(List<Node> cell) {
        List<Node> five = bestFive(cell, OLDEST);
        return five.stream().allMatch(node -> inZoneOf(node, five) <= MOST_IN_A_ZONE);
    }

    private int cost(List<Node> cell) {
        List<Node> five = bestFive(cell, OLDEST);
        return IntStream.range(0, five.size())
                .map(i -> costOfAdding(five.get(i), five.subList(0, i)))
                .sum();
    }

    private List<Node> bestFive(List<Node> cell, Comparator<Node> preference) {
        List<Node> left = new ArrayList<>(cell);
        List<Node> five = new ArrayList<>();
        while (five.size() < MEMBERS && !left.isEmpty()) {
            Node best = Collections.min(
                    left, comparingInt((Node node) -> costOfAdding(node, five)).thenComparing(preference));
            left.remove(best);
            five.add(best);
        }
        return five;
    }

    private int costOfAdding(Node node, List<Node> set) {
        int onMachine = (int) set.stream().filter(node::sharesMachineWith).count();
        return crowdedZone * Math.max(0, inZoneOf(node, set) + 1 - MOST_IN_A_ZONE) + SHARED_MACHINE * onMachine;
    }

    private static int inZoneOf(Node node, List<Node> set) {
        return (int)
                set.stream().filter(other -> other.zone().equals(node.zone())).count();
    }
}
