package io.landfall.checker.promises;

import com.google.protobuf.util.Durations;
import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.checker.Findings;
import io.landfall.checker.facts.CommitOrder;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import io.landfall.checker.facts.Rules;
import java.time.Duration;

/// A part is staged after it is submitted, and stays valid for its hold. So in a partial, some part that did not land
/// must have gone from valid to invalid later than that, which only a rival's write to its keys can do.
final class PartialsNeedARival extends Promise {
    private static final long DEFAULT_HOLD_NANOS = Duration.ofSeconds(10).toNanos();

    PartialsNeedARival() {
        super(
                "partials-need-rival",
                "A partial needs a rival that took its keys after the hold; crashes alone make none.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        for (Dossier dossier : facts.dossiers()) {
            Outcome outcome = dossier.outcome();
            if (outcome.getOutcome() != Outcome.Kind.PARTIAL
                    || dossier.submits().isEmpty()) {
                continue;
            }
            long holdNanos = dossier.submits().stream()
                    .map(submit -> submit.call().getSubmit())
                    .mapToLong(each -> each.hasHold() ? Durations.toNanos(each.getHold()) : DEFAULT_HOLD_NANOS)
                    .min()
                    .orElseThrow();
            long safeUntil = dossier.submittedNanos() + (facts.conditions().trueClocks() ? holdNanos : 0);
            findings.require(
                    safeUntil <= dossier.finalNanos()
                            && dossier.parts().stream()
                                    .filter(part -> dossier.outcomeOf(part).getState() == PartOutcome.State.NOT_LANDED)
                                    .anyMatch(part -> wasTaken(facts, part, safeUntil, dossier.finalNanos())),
                    "no rival took the keys, after the hold, of %s",
                    outcome);
            if (facts.conditions().onlyCrashes()) {
                findings.require(
                        holdNanos < DEFAULT_HOLD_NANOS, "crashes alone, at the default hold, made %s", outcome);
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
