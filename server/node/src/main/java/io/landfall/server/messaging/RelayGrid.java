package io.landfall.server.messaging;

import io.landfall.core.directory.Catalog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// The machines of a large cluster, laid out in a square. All messages between two rows, in both directions, pass one
/// machine of either: their **hub**. So a machine has one peer for each row, and a hub those of two rows. A hub leads
/// nothing, and has its machine to itself. Two rows that have no such machine to spare divide the work evenly: a
/// message
/// then passes the machine in its sender's row and its destination's column.
///
/// Several nodes of one machine send and receive through one of them, its **porter**.
///
/// A row lies within one zone, so a message between two zones never needs a third. See `journal/hubs.md`.
final class RelayGrid {
    /// The stops on a message's way, in order. A node that is alone on its machine is its own porter.
    enum Stop {
        FIRST_PORTER,
        HUB,
        LAST_PORTER,
        DESTINATION
    }

    private static final int UNKNOWN = -1;

    private static final int MOST_PAIRS_PER_HUB = 2;

    /// Multiplying by this scatters any run of IDs evenly, so that each row gets its share of the leaders.
    private static final int GOLDEN_RATIO = 0x9E3779B9;

    private static final class Machine {
        final List<Integer> nodes = new ArrayList<>();
        /// How many more pairs of rows it may be the hub of.
        int room;
    }

    private final int[] rowOf;
    private final int[] columnOf;
    private final List<List<Machine>> rows;
    private final int[][] hubOfRows;

    /// @param leaders the nodes that are home to a group
    RelayGrid(List<Catalog.Node> nodes, BitSet leaders) {
        rowOf = new int[nodes.size()];
        columnOf = new int[nodes.size()];
        Arrays.fill(rowOf, UNKNOWN);
        rows = inRows(nodes);
        for (int row = 0; row < rows.size(); row++) {
            for (int column = 0; column < rows.get(row).size(); column++) {
                Machine machine = rows.get(row).get(column);
                machine.room =
                        machine.nodes.size() == 1 && !leaders.get(machine.nodes.getFirst()) ? MOST_PAIRS_PER_HUB : 0;
                for (int node : machine.nodes) {
                    rowOf[node] = row;
                    columnOf[node] = column;
                }
            }
        }
        hubOfRows = chooseHubs(rows);
    }

    private static List<List<Machine>> inRows(List<Catalog.Node> nodes) {
        Map<String, Map<String, Machine>> zones = new LinkedHashMap<>();
        nodes.stream()
                .filter(Catalog.Node::isActive)
                .forEach(node -> zones.computeIfAbsent(node.zone(), _ -> new LinkedHashMap<>())
                        .computeIfAbsent(node.machine(), _ -> new Machine())
                        .nodes
                        .add(node.id()));
        double side = Math.sqrt(zones.values().stream().mapToInt(Map::size).sum());
        List<List<Machine>> rows = new ArrayList<>();
        for (Map<String, Machine> zone : zones.values()) {
            List<Machine> machines = zone.values().stream()
                    .sorted(Comparator.comparingInt(machine -> machine.nodes.getFirst() * GOLDEN_RATIO))
                    .toList();
            int count = (int) Math.max(1, Math.round(machines.size() / side));
            for (int row = 0; row < count; row++) {
                rows.add(machines.subList(row * machines.size() / count, (row + 1) * machines.size() / count));
            }
        }
        return rows;
    }

    /// Each row provides the hubs for itself and for half of the others: those that follow it in a ring.
    private static int[][] chooseHubs(List<List<Machine>> rows) {
        int count = rows.size();
        int[][] hubs = new int[count][count];
        for (int row = 0; row < count; row++) {
            for (int ahead = 0; 2 * ahead < count || (2 * ahead == count && row < ahead); ahead++) {
                int other = (row + ahead) % count;
                hubs[row][other] = takeHub(rows.get(row), 2 * ahead);
                hubs[other][row] = hubs[row][other];
            }
        }
        return hubs;
    }

    /// Each search starts at a place of its own, so that a leader's move changes few hubs.
    private static int takeHub(List<Machine> row, int start) {
        Machine best = row.get(start % row.size());
        for (int i = 1; i < row.size(); i++) {
            Machine next = row.get((start + i) % row.size());
            best = next.room > best.room ? next : best;
        }
        return best.room-- > 0 ? best.nodes.getLast() : UNKNOWN;
    }

    /// The node at this stop. Every stop is the destination if either end is not in the grid.
    int nodeAt(Stop stop, int from, int to) {
        if (!contains(from) || !contains(to)) {
            return to;
        }
        return switch (stop) {
            case FIRST_PORTER -> porter(rowOf[from], columnOf[from]);
            case HUB -> hub(from, to);
            case LAST_PORTER -> porter(rowOf[to], columnOf[to]);
            case DESTINATION -> to;
        };
    }

    private int hub(int from, int to) {
        int hub = hubOfRows[rowOf[from]][rowOf[to]];
        boolean isSameMachine = rowOf[from] == rowOf[to] && columnOf[from] == columnOf[to];
        return hub == UNKNOWN || isSameMachine ? porter(rowOf[from], columnOf[to]) : hub;
    }

    private int porter(int row, int column) {
        List<Machine> machines = rows.get(row);
        return machines.get(column % machines.size()).nodes.getLast();
    }

    private boolean contains(int node) {
        return node < rowOf.length && rowOf[node] != UNKNOWN;
    }
}
