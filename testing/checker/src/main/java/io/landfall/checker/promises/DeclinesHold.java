package io.landfall.checker.promises;

import io.landfall.api.Outcome;
import io.landfall.api.Reason;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import io.landfall.checker.facts.Name;
import java.util.List;

final class DeclinesHold extends Promise {
    DeclinesHold() {
        super("declined", "A name that was declined never lands, and keeps the one reason that the application gave.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        for (Name name : facts.names()) {
            for (Operation call : name.calls()) {
                Outcome answer = call.outcome();
                if (call.call().hasDecline() && answer.getOutcome() == Outcome.Kind.LOST) {
                    findings.require(answer.getReason() == Reason.DECLINED, "%s left the name open: %s", call, answer);
                }
            }
            List<Dossier.Told> declined = name.told().stream()
                    .filter(told -> told.outcome().getReason() == Reason.DECLINED)
                    .toList();
            if (!declined.isEmpty()) {
                checkDeclined(facts, name, declined, findings);
            }
        }
    }

    private static void checkDeclined(Facts facts, Name name, List<Dossier.Told> declined, Findings findings) {
        Outcome first = declined.getFirst().outcome();
        for (Dossier.Told told : declined) {
            Outcome outcome = told.outcome();
            findings.require(
                    outcome.getDeclined().equals(first.getDeclined())
                            && outcome.getTime().equals(first.getTime()),
                    "first %s, but %s said %s",
                    first,
                    told.by(),
                    outcome);
            findings.require(
                    !name.makersOf(outcome, told.by().endNanos()).isEmpty(),
                    "nobody had declined it as %s was told: %s",
                    told.by(),
                    outcome);
        }
        for (Dossier attempt : name.attempts()) {
            boolean landed = attempt.outcome().getOutcome() == Outcome.Kind.COMMITTED
                    || attempt.parts().stream()
                            .anyMatch(part -> facts.order(part.getCollection()).revisionOf(attempt.id()) > 0);
            findings.require(
                    !landed,
                    "%s landed, though %s was told that it is declined",
                    attempt.id(),
                    declined.getFirst().by());
        }
    }
}
