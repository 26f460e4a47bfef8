package io.landfall.checker.promises;

import io.grpc.Status;
import io.landfall.api.Closure;
import io.landfall.api.Outcome;
import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// That at most one attempt of a repair lands is also [OneAttemptLands], since a repair is a name like any other.
final class ClosedOnce extends Promise {
    ClosedOnce() {
        super("closed-once", "A partial is closed at most once: by the one repair that lands, or by acknowledging it.");
    }

    static boolean judgesTheError(Operation call) {
        return call.call().hasAcknowledge()
                ? call.failedWith(Status.Code.ABORTED) || call.failedWith(Status.Code.FAILED_PRECONDITION)
                : call.call().getSubmit().getId().contains("~repair")
                        && call.failedWith(Status.Code.FAILED_PRECONDITION);
    }

    @Override
    public void check(Facts facts, Findings findings) {
        Map<String, List<Dossier>> repairs = facts.dossiers().stream()
                .filter(dossier -> !dossier.repairedName().isEmpty())
                .collect(Collectors.groupingBy(Dossier::repairedName));
        Map<String, Dossier> partials = new HashMap<>();
        for (Dossier dossier : facts.dossiers()) {
            List<Dossier> itsRepairs = repairs.getOrDefault(dossier.name(), List.of());
            if (isPartial(dossier)) {
                partials.put(dossier.name(), dossier);
            }
            dossier.closed().ifPresent(closed -> checkClosure(facts, dossier, closed, itsRepairs, findings));
            for (Operation call : dossier.calls()) {
                if (call.call().hasAcknowledge()) {
                    checkAcknowledgement(call, dossier, itsRepairs, findings);
                }
            }
        }
        repairs.forEach((name, attempts) ->
                attempts.forEach(repair -> checkRepair(facts, repair, partials.get(name), findings)));
    }

    private static void checkClosure(
            Facts facts, Dossier dossier, Dossier.Told closed, List<Dossier> repairs, Findings findings) {
        Closure closure = closed.outcome().getClosure();
        boolean wasSo = closure.hasRepair()
                ? repairs.stream().anyMatch(repair -> repair.id().equals(closure.getRepair()) && landed(facts, repair))
                : dossier.calls().stream()
                        .anyMatch(call -> call.call().hasAcknowledge()
                                && call.call().getAcknowledge().getNote().equals(closure.getAcknowledged())
                                && call.startNanos() <= closed.by().endNanos());
        findings.require(isPartial(dossier) && wasSo, "nothing closed %s", closed.outcome());
        long knownNanos = repairs.stream()
                .filter(repair -> repair.id().equals(closure.getRepair()))
                .mapToLong(Dossier::finalNanos)
                .reduce(closed.by().endNanos(), Math::min);
        for (Dossier.Told told : dossier.told()) {
            boolean mustKnow = told.by().startNanos() > knownNanos && !isSilence(told);
            if (mustKnow || told.outcome().hasClosure()) {
                findings.require(
                        told.outcome().getClosure().equals(closure),
                        "%s was closed by %s, but %s said %s",
                        dossier.id(),
                        closure,
                        told.by(),
                        told.outcome());
            }
        }
    }

    /// What a node answers to a submit at its deadline, if it has heard nothing from the ledger.
    private static boolean isSilence(Dossier.Told told) {
        return told.by().call().hasSubmit()
                && told.outcome().getOutcome() == Outcome.Kind.PENDING
                && told.outcome().getPartsList().stream()
                        .allMatch(part -> part.getState() == PartOutcome.State.UNKNOWN);
    }

    private static void checkAcknowledgement(
            Operation call, Dossier dossier, List<Dossier> repairs, Findings findings) {
        if (call.heard().hasOutcome()) {
            findings.require(call.heard().getOutcome().hasClosure(), "%s left it open", call);
        } else if (call.failedWith(Status.Code.FAILED_PRECONDITION)) {
            findings.require(!wasPartialBefore(dossier, call), "%s was told that it is no partial", call);
        } else if (call.failedWith(Status.Code.ABORTED)) {
            findings.require(
                    repairs.stream().anyMatch(repair -> mayHaveBeenOpen(repair, call)),
                    "no repair stood before %s",
                    call);
        }
    }

    private static void checkRepair(Facts facts, Dossier repair, @Nullable Dossier partial, Findings findings) {
        Closure closure = partial == null
                ? Closure.getDefaultInstance()
                : partial.closed().map(told -> told.outcome().getClosure()).orElse(Closure.getDefaultInstance());
        if (landed(facts, repair)) {
            findings.require(
                    closure.getRepair().equals(repair.id()), "%s landed, but the closure is %s", repair.id(), closure);
        } else if (repair.outcome().getReason() == Reason.PARTIAL_CLOSED) {
            findings.require(closure.hasAcknowledged(), "nobody had acknowledged the partial of %s", repair.id());
        }
        for (Operation call : repair.calls()) {
            if (call.call().hasSubmit() && call.failedWith(Status.Code.FAILED_PRECONDITION)) {
                findings.require(partial == null || !wasPartialBefore(partial, call), "%s found no partial", call);
            }
        }
    }

    private static boolean mayHaveBeenOpen(Dossier repair, Operation during) {
        return repair.finalNanos() >= during.startNanos()
                && repair.calls().stream()
                        .anyMatch(call -> call.call().hasSubmit() && call.startNanos() <= during.endNanos());
    }

    private static boolean wasPartialBefore(Dossier dossier, Operation call) {
        return isPartial(dossier) && dossier.finalNanos() < call.startNanos();
    }

    private static boolean isPartial(Dossier dossier) {
        return dossier.outcome().getOutcome() == Outcome.Kind.PARTIAL;
    }

    private static boolean landed(Facts facts, Dossier dossier) {
        return dossier.outcome().getOutcome() == Outcome.Kind.COMMITTED
                || facts.collections().stream()
                        .anyMatch(each -> facts.order(each).revisionOf(dossier.id()) > 0);
    }
}
