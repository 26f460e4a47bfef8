package io.landfall.core.directory;

import io.landfall.core.directory.Catalog.Event;
import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Catalog.Node;
import io.landfall.core.message.ToDirectory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.IntStream;

/// Decides where groups live. Nodes are seated so that neighbours are in different zones, and cut into sets of five.
/// A group lives on its home's set, so each node has few peers and its messages batch well.
final class Placer {
    private static final int MEMBERS = 5;

    private Placer() {}

    static List<Event> found(List<Node> founders, int ledgerShards) {
        List<Node> seated = seat(founders);
        List<Event> events = new ArrayList<>(
                seated.stream().sorted(Comparator.comparingInt(Node::id)).toList());
        events.add(group(Catalog.DIRECTORY, "directory/0", seated, 0));
        for (int shard = 0; shard < ledgerShards; shard++) {
            // With fewer shards than nodes, stride so that they spread over the sets.
            int seat = shard * Math.max(1, seated.size() / ledgerShards) % seated.size();
            events.add(group(1 + shard, "ledger/" + shard, seated, seat));
        }
        return events;
    }

    /// Homes go round the seats, so leaders spread evenly.
    static Group collection(Catalog catalog, String name) {
        List<Node> seated = catalog.nodes().stream()
                .filter(node -> !node.retired())
                .sorted(Comparator.comparingInt(Node::seat))
                .toList();
        return group(
                catalog.groups().size(), name, seated, catalog.collections().size() % seated.size());
    }

    /// Retires a node, and gives its seat and all its groups to a new one.
    static List<Event> replace(Catalog catalog, Node dead, ToDirectory.Replace request) {
        int id = catalog.nodes().size();
        List<Event> events = new ArrayList<>();
        events.add(new Node(dead.id(), dead.seat(), dead.api(), dead.peer(), dead.zone(), true));
        events.add(new Node(id, dead.seat(), request.api(), request.peer(), request.zone(), false));
        for (Group group : catalog.groups()) {
            if (group.members().contains(dead.id())) {
                List<Integer> members = group.members().stream()
                        .map(node -> node == dead.id() ? id : node)
                        .toList();
                int home = group.home() == dead.id() ? id : group.home();
                events.add(new Group(group.id(), group.name(), group.founders(), members, home));
            }
        }
        return events;
    }

    private static Group group(int id, String name, List<Node> seated, int homeSeat) {
        int first = homeSeat - homeSeat % MEMBERS;
        List<Integer> members = IntStream.range(first, first + Math.min(MEMBERS, seated.size()))
                .mapToObj(seat -> seated.get(seat % seated.size()).id())
                .toList();
        return new Group(id, name, members, members, seated.get(homeSeat).id());
    }

    /// Takes one node from each zone in turn.
    private static List<Node> seat(List<Node> nodes) {
        Map<String, Queue<Node>> zones = new LinkedHashMap<>();
        nodes.forEach(node ->
                zones.computeIfAbsent(node.zone(), _ -> new ArrayDeque<>()).add(node));
        List<Node> seated = new ArrayList<>();
        while (seated.size() < nodes.size()) {
            for (Queue<Node> zone : zones.values()) {
                Node node = zone.poll();
                if (node != null) {
                    seated.add(new Node(node.id(), seated.size(), node.api(), node.peer(), node.zone(), false));
                }
            }
        }
        return seated;
    }
}
