package io.landfall.checker.promises;

import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.checker.Findings;
import io.landfall.checker.facts.CommitOrder;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import io.landfall.checker.facts.RivalFacts;
import io.landfall.checker.facts.Rules;

/// A part is staged after it is submitted, and stays valid for its hold. So in a partial, some part that did not land
/// must have gone from valid to invalid later than that, which only a rival's write to its keys can do, or have been
/// overtaken later than that by a rival that conflicts with it, and was not lost.
final class PartialsNeedARival extends Promise {
    PartialsNeedARival() {
        super(
                "partials-need-rival",
                "A partial needs a rival that took its keys after the hold; crashes alone make none.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        var rivals = new RivalFacts(facts);
        for (Dossier dossier : facts.dossiers()) {
            Outcome outcome = dossier.outcome();
            if (outcome.getOutcome() != Outcome.Kind.PARTIAL
                    || dossier.submits().isEmpty()) {
                continue;
            }
            long safeUntil = facts.safeUntilNanos(dossier);
            findings.require(
                    safeUntil <= dossier.finalNanos()
                            && dossier.parts().stream()
                                    .filter(part -> dossier.outcomeOf(part).getState() == PartOutcome.State.NOT_LANDED)
                                    .anyMatch(part -> rivals.overtook(dossier, part)
                                            || wasTaken(facts, part, safeUntil, dossier.finalNanos())),
                    "no rival took the keys, after the hold, of %s",
                    outcome);
            if (facts.conditions().onlyCrashes()) {
                findings.require(
                        dossier.holdNanos() < Dossier.DEFAULT_HOLD_NANOS,
                        "crashes alone, at the default hold, made %s",
                        outcome);
            }
        }
    }

    private static boolean wasTaken(Facts facts, Part part, long fromNanos, long toNanos) {
        CommitOrder order = facts.order(part.getCollection());
        return facts.statesBetween(part, fromNanos, toNanos)
                .dropWhile(state -> !Rules.valid(part, order, state))
                .anyMatch(state -> !Rules.valid(part, order, state));
    }
}
