package io.landfall.core.directory;

import io.landfall.core.directory.ByteTrades.Place;
import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Catalog.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// How full each node and each cell will be once the groups are where a [PlacementDraft] has them.
final class ByteCounts {
    private final DiskCapacity disks;
    private final CellPlanner cells;
    private final Map<Integer, Long> byNode = new HashMap<>();
    private final Map<Integer, Long> byCell = new HashMap<>();
    private final Map<Integer, Long> cellCapacities = new HashMap<>();

    ByteCounts(DiskCapacity disks, CellPlanner cells) {
        this.disks = disks;
        this.cells = cells;
        cells.byNumber().forEach((number, nodes) -> {
            if (nodes.stream().allMatch(disks::isKnown)) {
                cellCapacities.put(number, disks.capacityOf(nodes));
            }
        });
    }

    void add(Group group) {
        count(group, disks.bytesOf(group.id()));
    }

    void remove(Group group) {
        count(group, -disks.bytesOf(group.id()));
    }

    /// Whether all its nodes have reported their disks.
    boolean isKnown(int cell) {
        return cellCapacities.containsKey(cell);
    }

    Place ofCell(int cell) {
        return new Place(byCell.getOrDefault(cell, 0L), cellCapacities.getOrDefault(cell, 1L));
    }

    Place ofNode(Node node) {
        return new Place(byNode.getOrDefault(node.id(), 0L), disks.capacityOf(node));
    }

    /// Whether five of the cell's nodes have room for the group.
    boolean fitsIn(int cell, Group group) {
        return cells.byNumber().getOrDefault(cell, List.of()).stream()
                        .filter(node -> group.members().contains(node.id()) || disks.fitsAlone(group.id(), node))
                        .limit(FailureDomains.MEMBERS)
                        .count()
                == FailureDomains.MEMBERS;
    }

    /// See [ByteTrades#welcomes].
    boolean isWelcomeIn(int cell, Group group) {
        return !isKnown(cell)
                || !isKnown(group.cell())
                || (ByteTrades.welcomes(ofCell(group.cell()), ofCell(cell), disks.bytesOf(group.id()))
                        && fitsIn(cell, group));
    }

    boolean isWelcomeOn(Node in, Group group, Node out) {
        return !disks.isKnown(in)
                || !disks.isKnown(out)
                || ByteTrades.welcomes(ofNode(out), ofNode(in), disks.bytesOf(group.id()));
    }

    private void count(Group group, long bytes) {
        if (bytes != 0) {
            byCell.merge(group.cell(), bytes, Long::sum);
            group.members().forEach(node -> byNode.merge(node, bytes, Long::sum));
        }
    }
}
