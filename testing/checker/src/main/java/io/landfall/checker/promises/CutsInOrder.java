package io.landfall.checker.promises;

import static java.util.Objects.requireNonNull;

import io.landfall.api.Change;
import io.landfall.api.ClusterEvent;
import io.landfall.api.CollectionCut;
import io.landfall.api.CutResponse;
import io.landfall.checker.facts.Facts;
import io.landfall.checker.facts.Graph;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/// Puts the cuts that were shown into the graph of [OneSerialOrder]: each comes after the transactions that it holds,
/// and before those that it lacks. So half a transaction, or a cut that no serial order passes through, is a cycle.
final class CutsInOrder {
    private final Facts facts;
    private final Graph graph;

    /// Of the transactions that took effect, by ID.
    private final Map<String, Integer> nodes;

    CutsInOrder(Facts facts, Graph graph, Map<String, Integer> nodes) {
        this.facts = facts;
        this.graph = graph;
        this.nodes = nodes;
    }

    void addCut(int node, CutResponse cut) {
        for (CollectionCut collection : cut.getCollectionsList()) {
            Set<Long> also = new HashSet<>(collection.getAlsoList());
            for (Change change : facts.order(collection.getCollection()).changes()) {
                boolean isInside =
                        change.getRevision() <= collection.getThrough() || also.contains(change.getRevision());
                Integer writer = nodes.get(change.getTransaction());
                if (writer != null) {
                    graph.addEdge(isInside ? writer : node, isInside ? node : writer);
                }
            }
        }
    }

    /// What was submitted once the reader had begun, and has not been shown to it, lies beyond its last cut.
    void addStream(StreamHasEachLandingOnce.Reader reader) {
        Map<String, Integer> unshown = new HashMap<>(nodes);
        unshown.keySet().removeIf(id -> requireNonNull(facts.dossier(id)).submittedNanos() <= reader.begunNanos());
        int passed = graph.addNode("(a cut of the stream)");
        int next = graph.addNode("(a cut of the stream)");
        for (ClusterEvent event : reader.events()) {
            String id = event.getTransaction().getOutcome().getId();
            Integer node = nodes.get(id);
            if (event.hasResolved()) {
                graph.addEdge(passed, next);
                passed = next;
                next = graph.addNode("(the cut after " + event.getResolved() + ")");
            } else if (node != null) {
                graph.addEdge(passed, node);
                graph.addEdge(node, next);
                unshown.remove(id);
            }
        }
        for (int node : unshown.values()) {
            graph.addEdge(passed, node);
        }
    }
}
