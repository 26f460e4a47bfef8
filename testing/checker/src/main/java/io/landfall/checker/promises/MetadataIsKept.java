package io.landfall.checker.promises;

import io.landfall.api.Outcome;
import io.landfall.api.Transaction;
import io.landfall.checker.Findings;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import java.util.List;

final class MetadataIsKept extends Promise {
    MetadataIsKept() {
        super(
                "metadata",
                "An outcome has its submit's label and actor, a landing its result, and a partial its context.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        for (Dossier dossier : facts.dossiers()) {
            for (Dossier.Told told : dossier.told()) {
                Outcome outcome = told.outcome();
                // Without parts, the ledger never saw a submit.
                if (Dossier.isFinal(outcome)
                        && outcome.getPartsCount() > 0
                        && !outcome.hasDeclined()
                        && !dossier.submits().isEmpty()) {
                    findings.require(
                            dossier.submits().stream()
                                    .anyMatch(submit ->
                                            shows(outcome, submit.call().getSubmit())),
                            "%s gave %s, and no submit of that content said so",
                            told.by(),
                            outcome);
                }
            }
        }
    }

    private static boolean shows(Outcome outcome, Transaction sent) {
        return List.of(outcome.getLabel(), outcome.getActor(), outcome.getResult(), outcome.getContext())
                .equals(List.of(
                        sent.getLabel(),
                        sent.getActor(),
                        outcome.getOutcome() == Outcome.Kind.LOST ? "" : sent.getResult(),
                        outcome.getOutcome() == Outcome.Kind.PARTIAL ? sent.getContext() : ""));
    }
}
