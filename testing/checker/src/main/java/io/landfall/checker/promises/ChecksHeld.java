package io.landfall.checker.promises;

import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.checker.Findings;
import io.landfall.checker.facts.CommitOrder;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import io.landfall.checker.facts.Rules;

final class ChecksHeld extends Promise {
    ChecksHeld() {
        super("checks-held", "A part lands only while its checks and bounds hold.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        for (Dossier dossier : facts.dossiers()) {
            for (Part part : dossier.parts()) {
                CommitOrder order = facts.order(part.getCollection());
                long revision = order.revisionOf(dossier.id());
                if (revision > 0) {
                    var objections = Rules.objections(part, order, revision - 1);
                    findings.require(
                            objections.isEmpty(),
                            "%s landed in %s at %s despite %s",
                            dossier.id(),
                            part.getCollection(),
                            revision,
                            objections);
                } else if (dossier.outcome().getOutcome() == Outcome.Kind.COMMITTED
                        || dossier.outcome().getOutcome() == Outcome.Kind.PARTIAL) {
                    // It has no revision. But nothing commits before every part is staged, so it was once valid.
                    findings.require(
                            facts.statesBetween(part, dossier.submittedNanos(), dossier.finalNanos())
                                    .anyMatch(state -> Rules.valid(part, order, state)),
                            "%s took effect, but %s was never valid in its life",
                            dossier.id(),
                            part);
                }
            }
        }
    }
}
