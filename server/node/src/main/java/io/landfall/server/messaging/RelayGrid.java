package io.landfall.server.messaging;

import io.landfall.core.directory.Catalog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// The machines of a large cluster, laid out in a square. A message goes to its machine's **porter**, along that
/// machine's row, down the column of its destination, and from the porter there to its node. So a porter has about
/// twice the square root of the machines as peers, and every other node has one.
///
/// A row lies within one zone, so a message between two zones never needs a third.
final class RelayGrid {
    /// The stops on a message's way, in order.
    enum Stop {
        FIRST_PORTER,
        CORNER,
        LAST_PORTER,
        DESTINATION
    }

    private static final int UNKNOWN = -1;

    /// The porters of each row.
    private final List<int[]> rows = new ArrayList<>();

    private final int[] rowOf;
    private final int[] columnOf;

    RelayGrid(List<Catalog.Node> nodes) {
        rowOf = new int[nodes.size()];
        columnOf = new int[nodes.size()];
        Arrays.fill(rowOf, UNKNOWN);
        Map<String, Map<String, List<Integer>>> zones = new LinkedHashMap<>();
        nodes.stream()
                .filter(Catalog.Node::isActive)
                .forEach(node -> zones.computeIfAbsent(node.zone(), _ -> new LinkedHashMap<>())
                        .computeIfAbsent(node.machine(), _ -> new ArrayList<>())
                        .add(node.id()));
        double side = Math.sqrt(zones.values().stream().mapToInt(Map::size).sum());
        for (Map<String, List<Integer>> zone : zones.values()) {
            List<List<Integer>> machines = List.copyOf(zone.values());
            int count = (int) Math.max(1, Math.round(machines.size() / side));
            for (int row = 0; row < count; row++) {
                addRow(machines.subList(row * machines.size() / count, (row + 1) * machines.size() / count));
            }
        }
    }

    private void addRow(List<List<Integer>> machines) {
        for (int column = 0; column < machines.size(); column++) {
            for (int node : machines.get(column)) {
                rowOf[node] = rows.size();
                columnOf[node] = column;
            }
        }
        rows.add(machines.stream().mapToInt(List::getLast).toArray());
    }

    /// The node at this stop. Every stop is the destination if either end is not in the grid.
    int nodeAt(Stop stop, int from, int to) {
        if (!contains(from) || !contains(to)) {
            return to;
        }
        return switch (stop) {
            case FIRST_PORTER -> porter(rowOf[from], columnOf[from]);
            case CORNER -> porter(rowOf[from], columnOf[to]);
            case LAST_PORTER -> porter(rowOf[to], columnOf[to]);
            case DESTINATION -> to;
        };
    }

    private boolean contains(int node) {
        return node < rowOf.length && rowOf[node] != UNKNOWN;
    }

    private int porter(int row, int column) {
        int[] porters = rows.get(row);
        return porters[column % porters.length];
    }
}
