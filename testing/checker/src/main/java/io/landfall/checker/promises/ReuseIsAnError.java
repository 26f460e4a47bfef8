package io.landfall.checker.promises;

import io.grpc.Status;
import io.landfall.api.Outcome;
import io.landfall.api.Transaction;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;

final class ReuseIsAnError extends Promise {
    ReuseIsAnError() {
        super("id-reuse", "An ID with other content is an error that carries the first outcome; a resend is not.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        for (Dossier dossier : facts.dossiers()) {
            for (Operation call : dossier.calls()) {
                if (!call.call().hasSubmit() || call.wasOtherRequest()) {
                    continue;
                }
                boolean owner = Dossier.content(call).equals(dossier.parts());
                if (call.failedWith(Status.Code.ALREADY_EXISTS)) {
                    findings.require(
                            owner ? differsInTiming(call, dossier) : dossier.submittedNanos() <= call.endNanos(),
                            "%s was rejected, but no other content had the ID",
                            call);
                    findings.require(
                            call.heard().getFailure().hasFirst(), "%s was rejected without the first outcome", call);
                } else if (!owner) {
                    // An ID that was lost before the ledger learned its parts has no content to differ from.
                    Outcome outcome = call.heard().getOutcome();
                    findings.require(
                            !Dossier.isFinal(outcome)
                                    || (outcome.getOutcome() == Outcome.Kind.LOST && outcome.getPartsCount() == 0),
                            "%s reused the ID with other content, and got %s",
                            call,
                            outcome);
                    findings.require(
                            Dossier.isFinal(outcome) || !Dossier.wasTakenUp(call),
                            "%s reused the ID with other content, and was shown parts under way: %s",
                            call,
                            outcome);
                }
            }
        }
    }

    /// The documents leave open whether the timeout and the hold count as content.
    private static boolean differsInTiming(Operation call, Dossier dossier) {
        return dossier.submits().stream().anyMatch(other -> !anonymous(other).equals(anonymous(call)));
    }

    private static Transaction anonymous(Operation submit) {
        return submit.call().getSubmit().toBuilder()
                .clearCallId()
                .clearFingerprint()
                .build();
    }
}
