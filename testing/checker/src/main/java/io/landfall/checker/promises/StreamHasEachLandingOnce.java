package io.landfall.checker.promises;

import io.landfall.api.Action;
import io.landfall.api.ClusterEvent;
import io.landfall.api.CollectionChange;
import io.landfall.api.Entry;
import io.landfall.api.LandedTransaction;
import io.landfall.api.Write;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.CommitOrder;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import io.landfall.checker.facts.Rules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/// [CutsInOrder] finds what a stream has left out, or has put on the wrong side of a cut.
final class StreamHasEachLandingOnce extends Promise {
    StreamHasEachLandingOnce() {
        super("cluster-stream", "The cluster's stream shows each transaction that lands once, with all its writes.");
    }

    /// The pages that followed each other by their cursors.
    record Reader(long begunNanos, List<ClusterEvent> events) {}

    static List<Reader> readers(Facts facts) {
        List<Reader> readers = new ArrayList<>();
        Map<String, Reader> byCursor = new HashMap<>();
        for (Operation page : facts.operations()) {
            if (page.heard().hasClusterChanges()) {
                Reader reader = byCursor.remove(page.call().getClusterChanges().getCursor());
                if (reader == null) {
                    reader = new Reader(page.endNanos(), new ArrayList<>());
                    readers.add(reader);
                }
                reader.events.addAll(page.heard().getClusterChanges().getEventsList());
                byCursor.put(page.heard().getClusterChanges().getCursor(), reader);
            }
        }
        return readers;
    }

    @Override
    public void check(Facts facts, Findings findings) {
        for (Reader reader : readers(facts)) {
            Set<String> shown = new HashSet<>();
            long cut = 0;
            for (ClusterEvent event : reader.events) {
                if (event.hasResolved()) {
                    findings.require(cut == 0 || event.getResolved() == cut + 1, "%s follows cut %s", event, cut);
                    cut = event.getResolved();
                } else {
                    String id = event.getTransaction().getOutcome().getId();
                    findings.require(shown.add(id), "%s was shown twice", id);
                    findings.require(isWhole(facts, event.getTransaction()), "%s is not what landed", event);
                }
            }
        }
    }

    private static boolean isWhole(Facts facts, LandedTransaction shown) {
        Dossier dossier = facts.dossier(shown.getOutcome().getId());
        if (dossier == null
                || (dossier.isFinal()
                        && dossier.outcome().getOutcome() != shown.getOutcome().getOutcome())) {
            return false;
        }
        Set<CollectionChange> landed = new HashSet<>();
        for (String collection : facts.collections()) {
            long revision = facts.order(collection).revisionOf(dossier.id());
            if (revision > 0) {
                landed.add(CollectionChange.newBuilder()
                        .setCollection(collection)
                        .setRevision(revision)
                        .addAllWrites(inDetail(facts, dossier, collection, revision))
                        .build());
            }
        }
        return landed.size() == shown.getChangesCount() && landed.containsAll(shown.getChangesList());
    }

    /// The change's writes, with what the commit order says that they added.
    private static List<Write> inDetail(Facts facts, Dossier dossier, String collection, long revision) {
        CommitOrder order = facts.order(collection);
        Set<String> added = dossier.parts().stream()
                .filter(part -> part.getCollection().equals(collection) && Rules.wrote(part, order, revision))
                .flatMap(part -> part.getActionsList().stream())
                .filter(Action::hasAdd)
                .map(action -> action.getAdd().getKey())
                .collect(Collectors.toSet());
        List<Write> writes = new ArrayList<>();
        for (Write write : order.change(revision).getWritesList()) {
            Entry before = order.entryAt(write.getKey(), revision - 1);
            writes.add(
                    added.contains(write.getKey())
                            ? write.toBuilder()
                                    .setDelta(write.getInt() - before.getInt())
                                    .build()
                            : write);
        }
        return writes;
    }
}
