package io.landfall.core.directory;

import static java.util.Comparator.comparing;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Catalog.Node;
import java.util.List;
import java.util.stream.IntStream;

/// The nodes of one cell that may be home to its shards, and to its other groups.
record LeaderNodes(List<Node> ofShards, List<Node> ofCollections) {
    /// How many nodes each kind is gathered on.
    record Widths(int shards, int collections) {
        /// More than any cell has.
        static final Widths SPREAD = new Widths(1 << 20, 1 << 20);

        int nodes() {
            return shards + collections;
        }

        Widths atLeast(Widths other) {
            return new Widths(Math.max(shards, other.shards), Math.max(collections, other.collections));
        }
    }

    /// The two kinds grow in opposite directions round the nodes, so that neither moves when the other needs more.
    /// Every cell starts in the same zone, within which most messages between leaders then stay.
    static LeaderNodes among(List<Node> nodes, Widths widths) {
        if (widths.nodes() > nodes.size()) {
            return new LeaderNodes(nodes, nodes);
        }
        List<Node> ring = nodes.stream()
                .sorted(comparing(Node::zone).thenComparingInt(Node::id))
                .toList();
        return new LeaderNodes(
                IntStream.range(0, widths.shards)
                        .mapToObj(nth -> ring.get(Math.floorMod(-nth, ring.size())))
                        .toList(),
                ring.subList(1, 1 + widths.collections));
    }

    boolean areGathered() {
        return !ofShards.equals(ofCollections);
    }

    List<Node> of(PlacementDraft.Kind kind) {
        return kind == PlacementDraft.Kind.SHARD ? ofShards : ofCollections;
    }

    /// Those of the group's members. There may be none, in a cell of more than five or while the group moves.
    List<Integer> homesFor(Group group, PlacementDraft.Kind kind) {
        return of(kind).stream().map(Node::id).filter(group.members()::contains).toList();
    }
}
