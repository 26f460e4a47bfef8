package io.landfall.core.directory;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import io.landfall.core.directory.Catalog.Event;
import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Catalog.Node;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/// Decides where new groups live. Homes go round the nodes and machines, and a group lives in its home's cell.
final class Placer {
    private Placer() {}

    static List<Event> found(List<Node> founders, int ledgerShards) {
        List<Node> nodes = new Cells(founders).cutAfresh();
        Cells cells = new Cells(nodes);
        Shares shards = new Shares(nodes, List.of());
        List<Event> events = new ArrayList<>(nodes);
        events.add(group(Catalog.DIRECTORY, "directory/0", nodes, cells, shards));
        for (int shard = 0; shard < ledgerShards; shard++) {
            Group group = group(1 + shard, "ledger/" + shard, nodes, cells, shards);
            shards.add(group);
            events.add(group);
        }
        return events;
    }

    /// @param shares of the collections
    static Group collection(Catalog catalog, Cells cells, Shares shares, String name) {
        return group(catalog.groups().size(), name, catalog.nodes(), cells, shares);
    }

    /// Retires a node, and gives its cell and all its groups to a new one.
    static List<Event> replace(Catalog catalog, Node dead, Node fresh) {
        List<Event> events = new ArrayList<>(List.of(dead.as(Node.State.RETIRED), fresh.inCell(dead.cell())));
        for (Group group : catalog.groups()) {
            if (group.members().contains(dead.id())) {
                events.add(group.swap(dead.id(), fresh.id()));
            }
        }
        return events;
    }

    private static Group group(int id, String name, List<Node> nodes, Cells cells, Shares shares) {
        Comparator<Node> fewestHomes = comparingInt(shares::homes)
                .thenComparingInt(node -> shares.homesOnLoopOf(id, node))
                .thenComparingInt(shares::held)
                .thenComparingInt(shares::homesOnMachineOf);
        Node first = nodes.stream().filter(Node::isActive).min(fewestHomes).orElseThrow();
        List<Node> set = cells.spread()
                .pick(
                        requireNonNull(cells.byNumber().get(first.cell())),
                        comparing((Node node) -> !node.equals(first)).thenComparingInt(shares::held));
        List<Integer> members = set.stream().map(Node::id).sorted().toList();
        return new Group(id, name, members, members, first.id(), first.cell());
    }
}
