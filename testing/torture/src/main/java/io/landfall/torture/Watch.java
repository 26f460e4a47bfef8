package io.landfall.torture;

import io.landfall.api.NodeStatus;
import io.landfall.local.Admins;
import io.landfall.local.Health;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/// What the nodes say about themselves. Only the progress of a run depends on it, and the judging of answers never.
final class Watch implements AutoCloseable {
    private final Admins admins = new Admins();
    private volatile List<String> addresses = List.of();

    void follow(List<String> members) {
        addresses = members;
    }

    /// Of the nodes that answer.
    List<NodeStatus> statuses() {
        return List.copyOf(admins.statuses(addresses, true).values());
    }

    /// Of the nodes that answer, as `landfall status` puts it together.
    Health health() {
        return new Health(admins.statuses(addresses, true));
    }

    Map<Integer, String> addressesById() {
        var byId = new TreeMap<Integer, String>();
        admins.statuses(addresses, false)
                .forEach((address, status) -> byId.put(status.getSelf().getId(), address));
        return byId;
    }

    boolean allServe() {
        List<NodeStatus> all = statuses();
        return all.size() == addresses.size() && all.stream().allMatch(Watch::serves);
    }

    static boolean serves(NodeStatus status) {
        return status.getState() == NodeStatus.State.SERVING && status.getGroupsCatchingUp() == 0;
    }

    /// Transactions without an outcome, and parts that are staged or revoked.
    long openWork() {
        return statuses().stream()
                .mapToLong(status -> status.getOpenTransactions() + status.getOpenParts())
                .sum();
    }

    /// A node that says that it leads the group.
    Optional<Integer> leaderOf(String group) {
        return statuses().stream()
                .filter(status -> status.getGroupsList().stream()
                        .anyMatch(each -> each.getName().equals(group)
                                && each.hasLeader()
                                && each.getLeader() == status.getSelf().getId()))
                .map(status -> status.getSelf().getId())
                .findFirst();
    }

    String describe() {
        List<NodeStatus> all = statuses();
        // In a large cluster the healthy nodes would crowd the others out of a report.
        return all.size() + " of " + addresses.size() + " nodes answer: "
                + all.stream()
                        .sorted(Comparator.comparing(Watch::serves))
                        .map(status ->
                                "node %d %s: %d of %d groups without a leader, %d catching up, %d open transactions, %d open parts"
                                        .formatted(
                                                status.getSelf().getId(),
                                                status.getState(),
                                                status.getGroupsWithoutLeader(),
                                                status.getGroupsHeld(),
                                                status.getGroupsCatchingUp(),
                                                status.getOpenTransactions(),
                                                status.getOpenParts()))
                        .collect(Collectors.joining("; "));
    }

    @Override
    public void close() {
        admins.close();
    }
}
