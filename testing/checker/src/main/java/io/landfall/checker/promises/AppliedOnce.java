package io.landfall.checker.promises;

import io.landfall.api.Change;
import io.landfall.api.Part;
import io.landfall.checker.Findings;
import io.landfall.checker.facts.CommitOrder;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import io.landfall.checker.facts.Rules;
import java.util.List;

final class AppliedOnce extends Promise {
    AppliedOnce() {
        super("applied-once", "Each change is exactly the actions of one submitted part, and none comes twice.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        for (String collection : facts.collections()) {
            CommitOrder order = facts.order(collection);
            for (Change change : order.changes()) {
                long first = order.revisionOf(change.getTransaction());
                Dossier dossier = facts.dossier(change.getTransaction());
                List<Part> submitted = dossier == null ? List.of() : dossier.parts();
                if (findings.require(
                        first == change.getRevision(), "%s has %s, already applied at %s", collection, change, first)) {
                    findings.require(
                            submitted.stream()
                                    .anyMatch(part ->
                                            part.getCollection().equals(collection) && Rules.wrote(part, order, first)),
                            "%s has %s, but what was submitted is %s",
                            collection,
                            change,
                            submitted);
                }
            }
        }
    }
}
