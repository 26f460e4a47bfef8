package io.landfall.server.process;

import io.landfall.core.directory.Catalog;
import io.landfall.core.directory.FoundingRule;
import io.landfall.replication.log.FileSharedLog;
import io.landfall.replication.member.LogReplay;
import io.landfall.server.common.ClusterIdentity;
import io.landfall.server.common.NodeIdentity;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/// Finds the [FoundingRule] of a folder of format 4, which builds of either rule wrote without naming theirs.
final class FoundingEvidence {
    private FoundingEvidence() {}

    /// Goes by the founders that the log names for the groups that this node has held. It changes nothing on disk.
    ///
    /// @throws StartupException if the rule matters, and the log does not show it
    static NodeIdentity withItsRule(NodeIdentity stored, DataFolder folder) throws IOException {
        List<ClusterIdentity> candidates = Stream.of(FoundingRule.values())
                .map(ClusterIdentity.of(stored)::foundedBy)
                .toList();
        long layouts = candidates.stream()
                .map(ClusterIdentity::firstCatalog)
                .map(catalog -> List.of(catalog.nodes(), catalog.groups()))
                .distinct()
                .count();
        if (layouts == 1) {
            return stored;
        }
        LogReplay log = new LogReplay();
        var _ = FileSharedLog.inspect(folder.log(), log);
        List<ClusterIdentity> fitting = candidates.stream()
                .filter(candidate -> fits(candidate.firstCatalog(), log))
                .toList();
        if (fitting.size() != 1) {
            throw new StartupException(
                    "%s has format 4, whose builds laid out these founders in two ways, and its log does not show"
                            + " which. Nothing was changed. Once `landfall status` shows every group serving without"
                            + " this node, start it on an empty folder. Otherwise move to a new cluster, with"
                            + " `landfall export` and `landfall import`",
                    folder.root());
        }
        return fitting.getFirst().forNode(stored.node());
    }

    private static boolean fits(Catalog first, LogReplay log) {
        return first.groups().stream()
                .allMatch(group -> log.founders(group.id())
                        .map(group.birth().founders()::equals)
                        .orElse(true));
    }
}
