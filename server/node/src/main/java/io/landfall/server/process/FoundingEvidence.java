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

/// Finds the [FoundingRule] of a folder from before identities named theirs.
final class FoundingEvidence {
    /// The rule changed while this was the format's number.
    private static final int FORMAT_OF_BOTH_RULES = 5;

    private FoundingEvidence() {}

    /// Goes by the founders that the log names for the groups that this node has held. It changes nothing on disk.
    ///
    /// @throws StartupException if the rule matters, and the log does not show it
    static NodeIdentity withItsRule(NodeIdentity stored, DataFolder folder) throws IOException {
        int format = folder.storedFormat();
        if (format > FORMAT_OF_BOTH_RULES) {
            return stored;
        }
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
        if (format < FORMAT_OF_BOTH_RULES) {
            return ClusterIdentity.of(stored)
                    .foundedBy(FoundingRule.CELLS_FIRST)
                    .forNode(stored.node());
        }
        LogReplay log = new LogReplay(Runtime.getRuntime().maxMemory() / 2);
        var _ = FileSharedLog.inspect(folder.log(), log);
        List<ClusterIdentity> fitting = candidates.stream()
                .filter(candidate -> fits(candidate.firstCatalog(), log))
                .toList();
        // The released build of that format had the later rule, and a node that founds nothing by it can fork nothing.
        if (fitting.size() == candidates.size() && foundsNothing(stored)) {
            return stored;
        }
        if (fitting.size() != 1) {
            throw new StartupException(
                    "%s has format 5, whose builds laid out these founders in two ways, and its log does not show"
                            + " which. Nothing was changed. Once `landfall status` shows every group serving without"
                            + " this node, start it on an empty folder. Otherwise move to a new cluster, with"
                            + " `landfall export` and `landfall import`",
                    folder.root());
        }
        return fitting.getFirst().forNode(stored.node());
    }

    private static boolean foundsNothing(NodeIdentity identity) {
        return ClusterIdentity.of(identity).firstCatalog().groups().stream()
                .noneMatch(group -> group.birth().founders().contains(identity.node()));
    }

    private static boolean fits(Catalog first, LogReplay log) {
        return first.groups().stream()
                .allMatch(group -> log.founders(group.id())
                        .map(group.birth().founders()::equals)
                        .orElse(true));
    }
}
