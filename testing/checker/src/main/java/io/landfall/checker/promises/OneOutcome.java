package io.landfall.checker.promises;

import io.grpc.Status;
import io.landfall.api.Outcome;
import io.landfall.api.PartOutcome;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;

final class OneOutcome extends Promise {
    OneOutcome() {
        super("one-outcome", "An ID has one outcome, which is never forgotten.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        for (Dossier dossier : facts.dossiers()) {
            Outcome first = dossier.outcome();
            for (Dossier.Told told : dossier.told()) {
                if (Dossier.isFinal(told.outcome())) {
                    findings.require(told.outcome().hasTime(), "%s gave no time for %s", told.by(), told.outcome());
                    findings.require(
                            same(first, told.outcome()), "first %s, but %s said %s", first, told.by(), told.outcome());
                }
            }
            for (Operation call : dossier.calls()) {
                if (!call.call().hasSubmit() && call.startNanos() > dossier.finalNanos()) {
                    findings.require(!call.failedWith(Status.Code.NOT_FOUND), "%s did not find %s", call, first);
                }
            }
        }
    }

    /// Only the words for people may differ, and what [ClosedOnce], [FatesAreTrue] and [ReplaysAreMarked] judge.
    private static boolean same(Outcome a, Outcome b) {
        if (a.getWithoutRevisions() != b.getWithoutRevisions()) {
            return same(withoutRevisions(a), withoutRevisions(b));
        }
        return a.equals(b) || lasting(a).equals(lasting(b));
    }

    private static Outcome withoutRevisions(Outcome outcome) {
        Outcome.Builder bare = outcome.toBuilder().setWithoutRevisions(true);
        bare.getPartsBuilderList().forEach(PartOutcome.Builder::clearRevision);
        return bare.build();
    }

    private static Outcome lasting(Outcome outcome) {
        return outcome.toBuilder()
                .clearMessage()
                .clearClosure()
                .clearRetryable()
                .clearFate()
                .clearLocked()
                .clearReplay()
                .build();
    }
}
