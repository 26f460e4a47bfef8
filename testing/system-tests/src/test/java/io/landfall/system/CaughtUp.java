package io.landfall.system;

import io.landfall.api.GroupStatus;
import io.landfall.api.NodeStatus;
import io.landfall.client.Landfall;
import io.landfall.local.LocalCluster;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/// What a test waits for before it kills nodes and reads their folders. An answer shows only that some three nodes have
/// a write, and each of those may still hold it as a convoy's last block.
final class CaughtUp {
    private CaughtUp() {}

    /// Every node is in every group, has applied all that any had at the call, and holds nothing.
    static void await(LocalCluster nodes) {
        Map<String, Long> reached = Await.present("every node answers", () -> statuses(nodes)).stream()
                .flatMap(status -> status.getGroupsList().stream())
                .filter(group -> !group.getDropped())
                .collect(Collectors.toMap(GroupStatus::getName, GroupStatus::getAppliedIndex, Math::max));
        Await.until(
                "every node has caught up in every group",
                () -> statuses(nodes)
                        .filter(all -> haveTheSameGroups(all) && all.stream().allMatch(each -> has(each, reached)))
                        .isPresent());
    }

    /// As [#await], and all of that is in every node's folder. A node applies what has committed before it has written
    /// it, but it has one log, and writes that in order.
    static void awaitInEveryFolder(LocalCluster nodes, Landfall client) {
        await(nodes);
        String name = TestCluster.unique("barrier");
        var _ = client.resolve(name);
        for (int node : nodes.members()) {
            Await.until(
                    "node " + node + " has written its log",
                    () -> StoppedNodeTest.holds(nodes.data(node).resolve("log"), name));
        }
    }

    private static boolean haveTheSameGroups(List<NodeStatus> all) {
        return all.stream()
                        .map(each -> List.of(each.getCatalogVersion(), each.getGroupsCount()))
                        .distinct()
                        .count()
                == 1;
    }

    private static boolean has(NodeStatus status, Map<String, Long> reached) {
        return status.getConvoys().getGroupsHolding() == 0
                && status.getGroupsList().stream()
                        .allMatch(group -> !group.getCatchingUp()
                                && group.getAppliedIndex() > 0
                                && (group.getDropped()
                                        || group.getAppliedIndex() >= reached.getOrDefault(group.getName(), 0L)));
    }

    private static Optional<List<NodeStatus>> statuses(LocalCluster nodes) {
        return Optional.of(nodes.members().stream()
                        .flatMap(node -> nodes.status(node).stream())
                        .toList())
                .filter(all -> all.size() == nodes.members().size());
    }
}
