package io.landfall.checker.promises;

import io.landfall.api.Outcome;
import io.landfall.checker.Findings;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import java.util.HashMap;

final class OneAttemptLands extends Promise {
    OneAttemptLands() {
        super("one-attempt", "Of all the attempts of one name, at most one lands.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        var landedByName = new HashMap<String, String>();
        for (Dossier dossier : facts.dossiers()) {
            if (dossier.outcome().getOutcome() == Outcome.Kind.COMMITTED
                    || dossier.parts().stream()
                            .anyMatch(part -> facts.order(part.getCollection()).revisionOf(dossier.id()) > 0)) {
                String landed = landedByName.computeIfAbsent(dossier.name(), _ -> dossier.id());
                findings.require(landed.equals(dossier.id()), "both %s and %s landed", landed, dossier.id());
            }
        }
    }
}
