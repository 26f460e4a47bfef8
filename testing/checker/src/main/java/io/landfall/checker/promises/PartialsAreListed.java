package io.landfall.checker.promises;

import io.landfall.api.Action;
import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import java.util.HashSet;
import java.util.List;

final class PartialsAreListed extends Promise {
    PartialsAreListed() {
        super(
                "partials-listed",
                "Partials lists every open partial and nothing else, with the actions that did not land.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        var listedAfterHealing = new HashSet<String>();
        for (Operation operation : facts.operations()) {
            for (Outcome listed : operation.heard().getPartials().getPartialsList()) {
                findings.require(listed.getOutcome() == Outcome.Kind.PARTIAL, "%s lists %s", operation, listed);
                findings.require(!listed.hasClosure(), "%s lists the closed %s", operation, listed);
                if (facts.afterHealing(operation)) {
                    listedAfterHealing.add(listed.getId());
                }
            }
        }
        for (Dossier dossier : facts.dossiers()) {
            if (dossier.outcome().getOutcome() != Outcome.Kind.PARTIAL) {
                continue;
            }
            findings.require(
                    listedAfterHealing.contains(dossier.id())
                            || dossier.closed().isPresent(),
                    "the partial %s is not listed after healing",
                    dossier.id());
            for (Part part : dossier.parts()) {
                PartOutcome reported = dossier.outcomeOf(part);
                List<Action> missing =
                        reported.getState() == PartOutcome.State.LANDED ? List.of() : part.getActionsList();
                findings.require(
                        reported.getActionsList().equals(missing),
                        "%s gives back %s for %s",
                        dossier.id(),
                        reported,
                        part);
            }
        }
    }
}
