package io.landfall.checker.promises;

import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.checker.Findings;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import java.util.List;
/// The commit orders include those read after healing, so this also shows that nothing reported was lost.

final class OutcomesAreTrue extends Promise {
    OutcomesAreTrue() {
        super("true-outcomes", "Outcomes name exactly the collections and revisions that hold their effects.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        for (Dossier dossier : facts.dossiers()) {
            if (dossier.isFinal()) {
                checkKind(facts, dossier, findings);
            }
            for (Dossier.Told told : dossier.told()) {
                for (PartOutcome part : told.outcome().getPartsList()) {
                    long actual = facts.order(part.getCollection()).revisionOf(dossier.id());
                    boolean right = switch (part.getState()) {
                        case LANDED -> part.getRevision() == (told.outcome().getWithoutRevisions() ? 0 : actual);
                        case NOT_LANDED -> actual == 0;
                        default -> true;
                    };
                    findings.require(
                            right,
                            "%s said %s of %s, but its revision there is %s",
                            told.by(),
                            part,
                            dossier.id(),
                            actual);
                }
            }
        }
    }

    private static void checkKind(Facts facts, Dossier dossier, Findings findings) {
        Outcome outcome = dossier.outcome();
        List<Part> writing = dossier.parts().stream()
                .filter(part -> part.getActionsCount() > 0)
                .toList();
        List<String> holding = writing.stream()
                .map(Part::getCollection)
                .filter(collection -> facts.order(collection).revisionOf(dossier.id()) > 0)
                .toList();
        boolean right = switch (outcome.getOutcome()) {
            case COMMITTED -> holding.size() == writing.size();
            case LOST -> holding.isEmpty();
            default -> !holding.isEmpty();
        };
        findings.require(right, "%s, but its effects are in %s", outcome, holding);
        boolean partsUnknown = outcome.getOutcome() == Outcome.Kind.LOST && outcome.getPartsCount() == 0;
        findings.require(
                partsUnknown || (!dossier.parts().isEmpty() && dossier.namesTheReportedCollections(dossier.parts())),
                "%s does not list the parts that were submitted",
                outcome);
    }
}
