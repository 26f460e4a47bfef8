package io.landfall.checker.promises;

import io.landfall.api.Check;
import io.landfall.api.Entry;
import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.Reason;
import io.landfall.api.SnapshotResponse;
import io.landfall.api.SnapshotScan;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.CommitOrder;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import io.landfall.checker.facts.Graph;
import io.landfall.checker.facts.Rules;
import io.landfall.checker.facts.Use;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/// Looks for a cycle in the dependencies between all that landed, across collections.
///
/// On one key, a write comes after the earlier writes (ww), a check comes after the writes that it saw (wr), and before
/// those that it did not see (rw). Unchecked adds commute, so no edge joins two of them; an order that fails only
/// because of their bounds is not found. A transaction also comes after all that had ended before it was submitted.
final class OneSerialOrder extends Promise {
    private static final long NO_REVISION = 1L << 62;

    OneSerialOrder() {
        super("serializable", "All that landed has one serial order across collections, which agrees with real time.");
    }

    private record Place(String collection, String key) {}

    private record Write(int node, long revision, boolean commutes) {}

    /// Comes after the key's writes up to one revision, and before its writes beyond another.
    private record Between(int node, long after, long notAfter) {}

    private record Accesses(List<Write> writes, List<Between> ordered) {}

    private record Life(int node, long startNanos, long endNanos) {}

    @Override
    public void check(Facts facts, Findings findings) {
        var graph = new Graph();
        var byPlace = new LinkedHashMap<Place, Accesses>();
        var lives = new ArrayList<Life>();
        var nodes = new HashMap<String, Integer>();
        for (Dossier dossier : facts.dossiers()) {
            List<Part> parts = dossier.parts().stream()
                    .filter(part -> tookEffect(facts, dossier, part))
                    .toList();
            if (!parts.isEmpty()) {
                int node = graph.addNode(dossier.id());
                nodes.put(dossier.id(), node);
                lives.add(new Life(node, dossier.submittedNanos(), dossier.finalNanos()));
                parts.forEach(part -> addAccesses(facts, dossier, part, node, byPlace));
            }
        }
        var cuts = new CutsInOrder(facts, graph, nodes);
        StreamHasEachLandingOnce.readers(facts).forEach(cuts::addStream);
        for (Operation read : facts.operations()) {
            if (read.heard().hasCut() || read.heard().hasSnapshot()) {
                int node = graph.addNode(read.toString());
                lives.add(new Life(node, read.startNanos(), read.endNanos()));
                cuts.addCut(node, read.heard().getCut());
                addSnapshot(facts, read, node, byPlace, findings);
            }
        }
        byPlace.forEach((place, accesses) -> addDependencies(graph, place, accesses));
        addRealTime(graph, lives);

        List<String> cycle = graph.findCycle();
        lives.stream().skip(1).forEach(_ -> findings.require(true, ""));
        if (!lives.isEmpty()) {
            findings.require(cycle.isEmpty(), "each must come before the next: %s", describe(cycle));
        }
    }

    /// A snapshot is a transaction of checks. A counter with no revision of its own, and a key that was absent more
    /// than once, say nothing of its place.
    private static void addSnapshot(
            Facts facts, Operation read, int node, Map<Place, Accesses> byPlace, Findings findings) {
        shownBy(facts, read).forEach((place, entry) -> {
            CommitOrder order = facts.order(place.collection);
            long revision = entry.getRevision();
            boolean wasDeleted = revision == 0
                    && order.statesOf(List.of(place.key), 0, order.last())
                            .anyMatch(state ->
                                    state > 0 && order.entryAt(place.key, state).getRevision() == 0);
            if (revision < NO_REVISION && !wasDeleted) {
                findings.require(entry.equals(order.entryAt(place.key, revision)), "%s showed %s", read, entry);
                byPlace.computeIfAbsent(place, _ -> new Accesses(new ArrayList<>(1), new ArrayList<>(1)))
                        .ordered
                        .add(new Between(node, revision, revision));
            }
        });
    }

    /// A scan shows that the other keys of its range are absent.
    private static Map<Place, Entry> shownBy(Facts facts, Operation read) {
        Map<Place, Entry> shown = new LinkedHashMap<>();
        for (SnapshotScan scan : read.call().getSnapshot().getScansList()) {
            facts.order(scan.getCollection()).keys().tailSet(scan.getStart()).stream()
                    .filter(key -> key.startsWith(scan.getPrefix())
                            && (scan.getEnd().isEmpty() || key.compareTo(scan.getEnd()) < 0))
                    .forEach(key -> shown.put(
                            new Place(scan.getCollection(), key),
                            Entry.newBuilder().setKey(key).build()));
        }
        SnapshotResponse answer = read.heard().getSnapshot();
        Stream.concat(answer.getReadsList().stream(), answer.getScansList().stream())
                .forEach(found -> found.getEntriesList()
                        .forEach(entry -> shown.put(new Place(found.getCollection(), entry.getKey()), entry)));
        return shown;
    }

    private static boolean tookEffect(Facts facts, Dossier dossier, Part part) {
        return part.getActionsCount() > 0
                ? facts.order(part.getCollection()).revisionOf(dossier.id()) > 0
                : dossier.outcome().getOutcome() == Outcome.Kind.COMMITTED
                        || dossier.outcomeOf(part).getReason() == Reason.NO_ACTIONS;
    }

    private static void addAccesses(Facts facts, Dossier dossier, Part part, int node, Map<Place, Accesses> byPlace) {
        long revision = facts.order(part.getCollection()).revisionOf(dossier.id());
        Use.byKey(part).forEach((key, use) -> {
            Accesses accesses = byPlace.computeIfAbsent(
                    new Place(part.getCollection(), key), _ -> new Accesses(new ArrayList<>(1), new ArrayList<>(1)));
            if (use != Use.CHECK) {
                accesses.writes.add(new Write(node, revision, use == Use.ADD));
            }
            if (use == Use.ADD) {
                return;
            }
            if (revision > 0) {
                accesses.ordered.add(new Between(node, revision - 1, revision));
                return;
            }
            LongSummaryStatistics seen =
                    revisionsSeen(facts, dossier, part, key).summaryStatistics();
            if (seen.getCount() > 0) {
                accesses.ordered.add(new Between(node, seen.getMin(), seen.getMax()));
            }
        });
    }

    /// A part without actions has no revision of its own, so its check says what it saw. But a key may have been absent
    /// at several times in the transaction's life, and the part may have seen any of them.
    private static LongStream revisionsSeen(Facts facts, Dossier dossier, Part part, String key) {
        if (key.equals(Use.WHOLE_COLLECTION)) {
            return LongStream.of(part.getRevision());
        }
        Check check = part.getChecksList().stream()
                .filter(each -> each.getKey().equals(key))
                .findFirst()
                .orElseThrow();
        CommitOrder order = facts.order(part.getCollection());
        if (check.getRevision() > 0) {
            return LongStream.of(order.revisionMeant(check));
        }
        return facts.statesBetween(part, dossier.submittedNanos(), dossier.finalNanos())
                .filter(state -> Rules.valid(part, order, state));
    }

    /// Edges between all pairs would be quadratic. Instead each write leads into a chain of nodes that stand for "all
    /// writes up to here", and is led to by a chain that stands for "all writes from here on".
    private static void addDependencies(Graph graph, Place place, Accesses accesses) {
        if (accesses.ordered.isEmpty() || isOneWriteAlone(accesses)) {
            return;
        }
        String label = "(" + place.collection + " " + (place.key.isEmpty() ? "as a whole" : place.key) + ")";
        NavigableMap<Long, Integer> upTo = new TreeMap<>();
        NavigableMap<Long, Integer> from = new TreeMap<>();
        accesses.writes.sort(Comparator.comparingLong(Write::revision));
        for (Write write : accesses.writes) {
            graph.addEdge(write.node, extend(graph, upTo, write.revision, label));
            graph.addEdge(extend(graph, from, write.revision, label), write.node);
        }
        for (Between access : accesses.ordered) {
            Map.Entry<Long, Integer> earlier = upTo.floorEntry(access.after);
            if (earlier != null) {
                graph.addEdge(earlier.getValue(), access.node);
            }
            Map.Entry<Long, Integer> later = from.higherEntry(access.notAfter);
            if (later != null) {
                graph.addEdge(access.node, later.getValue());
            }
        }
    }

    private static boolean isOneWriteAlone(Accesses accesses) {
        return accesses.writes.size() == 1 && accesses.ordered.size() == 1 && !accesses.writes.getFirst().commutes;
    }

    private static void addRealTime(Graph graph, List<Life> lives) {
        NavigableMap<Long, Integer> endedBy = new TreeMap<>();
        lives.sort(Comparator.comparingLong(Life::endNanos));
        lives.forEach(life -> graph.addEdge(life.node, extend(graph, endedBy, life.endNanos, "(real time)")));
        for (Life life : lives) {
            Map.Entry<Long, Integer> earlier = endedBy.lowerEntry(life.startNanos);
            if (earlier != null) {
                graph.addEdge(earlier.getValue(), life.node);
            }
        }
    }

    /// Adds a node to the end of a chain. Positions must not fall.
    private static int extend(Graph graph, NavigableMap<Long, Integer> chain, long position, String label) {
        int node = graph.addNode(label);
        if (!chain.isEmpty()) {
            graph.addEdge(chain.lastEntry().getValue(), node);
        }
        chain.put(position, node);
        return node;
    }

    private static String describe(List<String> cycle) {
        var steps = new ArrayList<String>();
        for (String label : cycle) {
            if (steps.isEmpty() || !steps.getLast().equals(label)) {
                steps.add(label);
            }
        }
        return String.join(" -> ", steps);
    }
}
