package io.landfall.torture;

import io.landfall.checker.Findings;
import java.util.List;
import java.util.Set;

/// The check that follows every change of a cluster's members.
final class Voters {
    private Voters() {}

    /// Requires that all nodes come to serve, with the members as every group's voters. Returns the members' IDs.
    static List<Integer> requireMembers(Run run, Nodes nodes, Findings findings) {
        List<Integer> members = nodes.all().stream()
                .map(node -> nodes.cluster().node(node).id())
                .toList();
        findings.require(
                run.await(() -> run.watch().allServe() && areInEveryGroup(run.watch(), Set.copyOf(members))),
                "not every group has the voters %s: %s",
                members,
                run.watch().describe());
        return members;
    }

    private static boolean areInEveryGroup(Watch watch, Set<Integer> members) {
        return watch.statuses().stream()
                .flatMap(status -> status.getGroupsList().stream())
                .allMatch(group -> Set.copyOf(group.getVotersList()).equals(members));
    }
}
