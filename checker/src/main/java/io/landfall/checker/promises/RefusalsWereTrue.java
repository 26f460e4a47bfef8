package io.landfall.checker.promises;

import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.CommitOrder;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import io.landfall.checker.facts.Rules;
import java.util.EnumSet;
import java.util.Set;

final class RefusalsWereTrue extends Promise {
    private static final Set<Reason> ABOUT_DATA =
            EnumSet.of(Reason.STALE, Reason.EXISTS, Reason.OUT_OF_BOUNDS, Reason.NOT_AN_INTEGER, Reason.OVERFLOW);

    RefusalsWereTrue() {
        super("true-refusals", "The reason for a refusal was true at some moment in the transaction's life.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        for (Dossier dossier : facts.dossiers()) {
            Outcome outcome = dossier.outcome();
            for (Part part : dossier.parts()) {
                PartOutcome refusal = dossier.outcomeOf(part);
                if (ABOUT_DATA.contains(refusal.getReason())) {
                    findings.require(
                            wasTrue(facts, dossier, part, refusal),
                            "%s got %s, which was never true of %s in its life",
                            dossier.id(),
                            refusal,
                            part);
                }
            }
            if (outcome.getOutcome() != Outcome.Kind.LOST) {
                continue;
            }
            if (ABOUT_DATA.contains(outcome.getReason())) {
                findings.require(
                        outcome.getPartsList().stream().anyMatch(part -> part.getReason() == outcome.getReason()),
                        "no part has the reason of %s",
                        outcome);
            } else if (outcome.getReason() == Reason.RESOLVED) {
                findings.require(
                        dossier.calls().stream()
                                .anyMatch(
                                        call -> call.call().hasResolve() && call.startNanos() <= dossier.finalNanos()),
                        "nobody had resolved %s",
                        outcome);
            } else if (outcome.getReason() == Reason.OTHER_ATTEMPT) {
                findings.require(
                        otherAttemptStoodInTheWay(facts, dossier),
                        "the other attempt was neither open nor landed: %s",
                        outcome);
            }
        }
    }

    private static boolean wasTrue(Facts facts, Dossier dossier, Part part, PartOutcome refusal) {
        var claimed = new Rules.Objection(refusal.getReason(), refusal.getKey());
        CommitOrder order = facts.order(part.getCollection());
        return facts.statesBetween(part, dossier.submittedNanos(), dossier.finalNanos())
                .anyMatch(state -> Rules.objections(part, order, state).contains(claimed));
    }

    private static boolean otherAttemptStoodInTheWay(Facts facts, Dossier dossier) {
        Dossier other = facts.dossier(dossier.outcome().getOtherAttempt());
        if (other == null || other.id().equals(dossier.id()) || !other.name().equals(dossier.name())) {
            return false;
        }
        long firstAsked =
                dossier.calls().stream().mapToLong(Operation::startNanos).min().orElseThrow();
        boolean alreadyLost = other.outcome().getOutcome() == Outcome.Kind.LOST && other.finalNanos() < firstAsked;
        return other.submittedNanos() <= dossier.finalNanos() && !alreadyLost;
    }
}
