package io.landfall.server.catalog;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ascii;
import io.landfall.api.NodeStatus;
import io.landfall.api.ResumeRequest.Listed;
import io.landfall.api.ResumeRequest.Seen;
import io.landfall.core.directory.Catalog;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/// Compares the operator's list with the catalog's nodes that are not retired. Each must be listed and have answered,
/// unless `proceed-without` has named it.
///
/// No two nodes ever have one API address, so an entry names a node. Whoever answers for it must be that node, which
/// may be a retired one. Any other entry might be that of a node which joined later, whoever answers there now.
record NodeListCheck(String founding, Catalog catalog, Set<Integer> named) {
    private static final int LONGEST_ADDRESS = 260;

    /// In words for the operator. Empty if the two agree.
    List<String> differences(List<Listed> list) {
        Set<Integer> listed = list.stream()
                .flatMap(entry -> nodeAt(entry).stream())
                .map(Catalog.Node::id)
                .collect(toSet());
        Stream<String> unlisted = members()
                .filter(node -> !listed.contains(node.id()) && !named.contains(node.id()))
                .map(node -> "node " + node.id() + " at " + node.api() + " is not on your list");
        Stream<String> wrong = list.stream()
                .flatMap(entry -> objection(entry).stream()
                        .map(why -> Ascii.truncate(entry.getAddress(), LONGEST_ADDRESS, "...") + " " + why));
        return Stream.concat(wrong, unlisted).toList();
    }

    /// An empty node has yet to be told who it is, and a fenced process does not speak for its node's disk.
    static boolean answersAsANode(Listed entry) {
        Seen status = entry.getStatus();
        return !status.getFounding().isEmpty()
                && status.getState() != NodeStatus.State.EMPTY
                && status.getState() != NodeStatus.State.FENCED;
    }

    private Optional<String> objection(Listed entry) {
        if (!answersAsANode(entry)) {
            Catalog.Node node = nodeAt(entry).orElse(null);
            String silence = entry.hasStatus() ? "does not answer as a member" : "does not answer";
            if (node == null) {
                return Optional.of(silence + ", and the cluster knows no node there");
            }
            return named.contains(node.id()) ? Optional.empty() : Optional.of("(node " + node.id() + ") " + silence);
        }
        if (!entry.getStatus().getFounding().equals(founding)) {
            return Optional.of("belongs to another cluster");
        }
        if (entry.getStatus().getCatalogVersion() > catalog.version()) {
            return Optional.of("knows of later changes, and has yet to pass them on");
        }
        int id = entry.getStatus().getSelf().getId();
        if (id < 0 || id >= catalog.nodes().size()) {
            return Optional.of("is node " + id + ", which the cluster does not know");
        }
        String recorded = catalog.nodes().get(id).api();
        return recorded.equals(entry.getAddress())
                ? Optional.empty()
                : Optional.of("is node " + id + ", which the cluster knows as " + recorded);
    }

    private Optional<Catalog.Node> nodeAt(Listed entry) {
        return members()
                .filter(node -> answersAsANode(entry)
                        ? node.id() == entry.getStatus().getSelf().getId()
                        : node.api().equals(entry.getAddress()))
                .findFirst();
    }

    private Stream<Catalog.Node> members() {
        return catalog.nodes().stream().filter(node -> !node.retired());
    }
}
