package io.landfall.checker.promises;

import io.grpc.Status;
import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import java.util.List;

/// Whether anything was pruned too soon, or a name with a prefix at all, depends on the operator's calls, which a
/// history does not hold.
final class ExpiryIsFinal extends Promise {
    ExpiryIsFinal() {
        super(
                "expiry",
                "Only a finished name that ends in a UUIDv7 expires. It is then refused to every request, and never runs.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        for (Operation operation : facts.operations()) {
            boolean refused = operation.failedWith(Status.Code.OUT_OF_RANGE);
            findings.require(!refused || facts.conditions().retention(), "%s met a retention nobody set", operation);
            // The step of a finish that was refused is judged as a call of its own.
            if (!refused || operation.readsACut() || operation.call().hasTransact()) {
                continue;
            }
            Dossier dossier = facts.dossier(operation.id());
            if (dossier == null) {
                long through = operation.heard().getFailure().getPrunedThrough();
                findings.require(
                        operation.call().getChanges().getAfter() < through
                                && through
                                        <= facts.order(operation.collection()).last(),
                        "%s was told that the changes up to %s are pruned",
                        operation,
                        through);
            } else {
                findings.require(dossier.isTimed(), "%s expired, but has no time", dossier.id());
                checkEffects(facts, dossier, operation, findings);
                checkLaterCalls(dossier, operation, findings);
            }
        }
    }

    private static void checkEffects(Facts facts, Dossier dossier, Operation expired, Findings findings) {
        List<Part> writing = dossier.parts().stream()
                .filter(part -> part.getActionsCount() > 0)
                .toList();
        int landed = 0;
        for (Part part : writing) {
            long revision = facts.order(part.getCollection()).revisionOf(dossier.id());
            landed += revision > 0 ? 1 : 0;
            findings.require(
                    revision <= facts.timeline(part.getCollection()).atMost(expired.endNanos()),
                    "%s landed in %s after %s was told that it had expired",
                    dossier.id(),
                    part.getCollection(),
                    expired);
        }
        boolean partial =
                dossier.outcome().getOutcome() == Outcome.Kind.PARTIAL || (landed > 0 && landed < writing.size());
        findings.require(
                !partial || dossier.closed().isPresent(), "the partial %s expired, but nobody closed it", dossier.id());
        for (Dossier.Told told : dossier.told()) {
            findings.require(
                    !partial
                            || told.by().startNanos() <= expired.endNanos()
                            || told.outcome().hasClosure()
                            || saysNothing(told.outcome()),
                    "%s found the partial open after %s was told that it had expired",
                    told.by(),
                    expired);
        }
    }

    private static void checkLaterCalls(Dossier dossier, Operation expired, Findings findings) {
        for (Operation call : dossier.calls()) {
            boolean silence = call.answer() == null
                    || call.failedWith(Status.Code.UNAVAILABLE)
                    || call.failedWith(Status.Code.RESOURCE_EXHAUSTED)
                    || saysNothing(call.heard().getOutcome());
            findings.require(
                    call.startNanos() <= expired.endNanos() || silence || call.failedWith(Status.Code.OUT_OF_RANGE),
                    "%s got %s after %s was told that it had expired",
                    call,
                    call.heard(),
                    expired);
        }
    }

    /// What a submit is told when the ledger does not answer in time.
    private static boolean saysNothing(Outcome outcome) {
        return outcome.getOutcome() == Outcome.Kind.PENDING
                && outcome.getPartsList().stream().allMatch(part -> part.getState() == PartOutcome.State.UNKNOWN);
    }
}
