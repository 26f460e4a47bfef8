package io.landfall.checker.promises;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.ChangesRequest;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;

/// It also makes sure that the final state was read in full, so that no other promise passes for lack of evidence.
final class EverythingFinishes extends Promise {
    private record Replica(String collection, int node) {}

    EverythingFinishes() {
        super("finishes", "After healing nothing is pending, and every collection and replica can be read in full.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        List<Operation> census =
                facts.operations().stream().filter(facts::afterHealing).toList();
        for (Dossier dossier : facts.dossiers()) {
            boolean invalid = dossier.calls().stream()
                            .allMatch(call -> call.answer() == null || call.failedWith(Status.Code.INVALID_ARGUMENT))
                    && dossier.calls().stream().anyMatch(call -> call.answer() != null);
            findings.require(
                    invalid
                            || dossier.calls().stream()
                                    .anyMatch(call ->
                                            facts.afterHealing(call) && call.failedWith(Status.Code.OUT_OF_RANGE))
                            || dossier.told().stream()
                                    .filter(told -> told.by().id().isEmpty()
                                            || told.by().id().equals(dossier.id()))
                                    .anyMatch(told -> facts.afterHealing(told.by()) && Dossier.isFinal(told.outcome())),
                    "%s has no final outcome after healing; the last answer was %s",
                    dossier.id(),
                    dossier.calls().getLast().heard());
        }
        findings.require(
                census.stream()
                        .anyMatch(each -> each.heard().hasPartials()
                                && each.heard().getPartials().getNextPageToken().isEmpty()),
                "the partials were not listed to the end after healing");
        checkCollections(facts, census, findings);
    }

    private static void checkCollections(Facts facts, List<Operation> census, Findings findings) {
        var members = new HashMap<String, List<Integer>>();
        var scanned = new HashSet<String>();
        var readUpTo = new HashMap<Replica, Long>();
        for (Operation operation : census) {
            Answer answer = operation.heard();
            answer.getCollections()
                    .getCollectionsList()
                    .forEach(each -> members.put(each.getName(), each.getMembersList()));
            if (answer.hasScan() && answer.getScan().getNextPageToken().isEmpty()) {
                scanned.add(operation.collection());
            }
            ChangesRequest request = operation.call().getChanges();
            if (answer.hasChanges() && request.getLocal()) {
                long reached = Math.min(
                        answer.getChanges().getRevision(),
                        request.getAfter() + answer.getChanges().getChangesCount());
                readUpTo.merge(new Replica(request.getCollection(), operation.node()), reached, Math::max);
            }
        }
        for (String collection : facts.collections()) {
            List<Integer> nodes = members.getOrDefault(collection, List.of());
            findings.require(!nodes.isEmpty(), "%s is not listed after healing", collection);
            findings.require(scanned.contains(collection), "%s was not scanned to its end after healing", collection);
            long last = facts.order(collection).last();
            for (int node : nodes) {
                long reached = readUpTo.getOrDefault(new Replica(collection, node), -1L);
                findings.require(
                        reached == last, "node %s shows %s up to revision %s of %s", node, collection, reached, last);
            }
        }
    }
}
