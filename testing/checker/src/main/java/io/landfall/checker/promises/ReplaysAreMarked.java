package io.landfall.checker.promises;

import io.landfall.api.Outcome;
import io.landfall.api.Reason;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import io.landfall.checker.facts.Name;
import java.util.List;

final class ReplaysAreMarked extends Promise {
    ReplaysAreMarked() {
        super("replays", "An outcome is a replay to every call but its own, and an error to another fingerprint.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        for (Name name : facts.names()) {
            List<Dossier.Told> told = name.told().stream()
                    .filter(each -> isSomeCallsWork(each.outcome()))
                    .toList();
            for (Dossier.Told each : told) {
                List<Operation> makers = name.makersOf(each.outcome(), each.by().endNanos());
                checkMark(each, makers, told, findings);
                checkFingerprint(each, makers, findings);
            }
            for (Operation call : name.calls()) {
                if (call.wasOtherRequest()) {
                    findings.require(
                            name.calls().stream()
                                    .anyMatch(other -> writes(other)
                                            && other.startNanos() <= call.endNanos()
                                            && differ(call, other)),
                            "%s was refused, but its name had no other fingerprint",
                            call);
                }
            }
        }
    }

    /// An ID that was resolved, or that an orphaned part reported, has no parts and belongs to no call.
    private static boolean isSomeCallsWork(Outcome outcome) {
        return Dossier.isFinal(outcome) && (outcome.getPartsCount() > 0 || outcome.getReason() == Reason.DECLINED);
    }

    private static void checkMark(
            Dossier.Told told, List<Operation> makers, List<Dossier.Told> all, Findings findings) {
        Operation asker = told.by();
        boolean replay = told.outcome().getReplay();
        if (!hasCall(asker)) {
            findings.require(!replay, "%s named no call, but was told of a replay", asker);
            return;
        }
        findings.require(
                makers.stream().anyMatch(maker -> sameCall(maker, asker) != replay),
                replay
                        ? "%s was told that %s is a replay, but no other call had made it"
                        : "%s was not told that %s is a replay, though its call never made it",
                asker,
                told.outcome());
        for (Dossier.Told other : replay ? List.<Dossier.Told>of() : all) {
            if (hasCall(other.by()) && isSameWork(told.outcome(), other.outcome())) {
                findings.require(
                        other.outcome().getReplay() != sameCall(asker, other.by()),
                        "%s and %s disagree about whose call made %s",
                        asker,
                        other.by(),
                        told.outcome().getId());
            }
        }
    }

    private static void checkFingerprint(Dossier.Told told, List<Operation> makers, Findings findings) {
        Outcome outcome = told.outcome();
        boolean decidesTheName = outcome.getOutcome() != Outcome.Kind.LOST || outcome.getReason() == Reason.DECLINED;
        if (decidesTheName && !makers.isEmpty() && told.by().heard().hasOutcome()) {
            findings.require(
                    !makers.stream().allMatch(maker -> differ(maker, told.by())),
                    "%s was given %s, which belongs to another fingerprint",
                    told.by(),
                    outcome);
        }
    }

    private static boolean isSameWork(Outcome a, Outcome b) {
        return a.getReason() == Reason.DECLINED
                ? b.getReason() == Reason.DECLINED
                : a.getId().equals(b.getId());
    }

    private static boolean writes(Operation call) {
        return call.call().hasSubmit() || call.call().hasDecline();
    }

    /// A submit or a decline without a number is a call of its own.
    private static boolean hasCall(Operation call) {
        return call.callId() != 0 || writes(call);
    }

    private static boolean sameCall(Operation a, Operation b) {
        return a.callId() == 0 ? a.equals(b) : a.callId() == b.callId();
    }

    private static boolean differ(Operation a, Operation b) {
        return !a.fingerprint().isEmpty()
                && !b.fingerprint().isEmpty()
                && !a.fingerprint().equals(b.fingerprint());
    }
}
