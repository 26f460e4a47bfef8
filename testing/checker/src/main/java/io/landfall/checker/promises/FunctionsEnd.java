package io.landfall.checker.promises;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;

import io.grpc.Status;
import io.landfall.api.Failure;
import io.landfall.api.Finish;
import io.landfall.api.Outcome;
import io.landfall.api.Outcome.Kind;
import io.landfall.api.Part;
import io.landfall.api.Reason;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import io.landfall.checker.facts.Name;
import io.landfall.checker.facts.Rules;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// Judges the finishes whose answers a caller went by. The history must have their steps too, as calls of their
/// own.
final class FunctionsEnd extends Promise {
    private record Caller(String name, int callId) {}

    FunctionsEnd() {
        super("transact", "What ends a call of transact is true of its name, and a decline rests on reads that held.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        Map<String, List<Dossier>> attempts = facts.names().stream().collect(toMap(Name::name, Name::attempts));
        Map<Caller, Operation> declines = facts.operations().stream()
                .filter(step -> step.call().getDecline().getAttempt() != 0
                        && step.outcome().getReason() == Reason.DECLINED
                        && !step.outcome().getReplay())
                .collect(toMap(
                        step -> new Caller(step.id(), step.call().getDecline().getCallId()),
                        step -> step,
                        (first, _) -> first));
        Map<Long, List<Operation>> failedSteps = facts.operations().stream()
                .filter(step -> step.heard().hasFailure() && !step.call().hasTransact())
                .collect(groupingBy(Operation::startNanos));
        facts.operations().stream()
                .filter(operation -> operation.call().hasTransact())
                .collect(groupingBy(FunctionsEnd::callerOf, LinkedHashMap::new, toList()))
                .forEach((caller, finishes) -> {
                    List<Dossier> ofName = attempts.getOrDefault(caller.name, List.of());
                    for (Operation finish : finishes) {
                        checkAnswer(facts, finish, ofName, findings);
                        checkDecline(facts, finish, finishes, findings);
                        checkError(finish, failedSteps.getOrDefault(finish.startNanos(), List.of()), findings);
                        if (declines.get(caller) instanceof Operation decline
                                && !facts.conditions().declinesComeLate()) {
                            findings.require(
                                    !leavesTheNameOpen(finish),
                                    "%s was told %s, yet its own %s declined the name",
                                    finish,
                                    finish.heard(),
                                    decline);
                        }
                    }
                });
    }

    private static Caller callerOf(Operation operation) {
        Finish finish = operation.call().getTransact();
        return new Caller(finish.getRun().getName(), finish.getCallId());
    }

    private static boolean leavesTheNameOpen(Operation finish) {
        return isRethrown(finish)
                || (finish.outcome().getOutcome() == Kind.LOST
                        && finish.outcome().getRetryable());
    }

    /// The answer to an abandoned run says nothing about its name.
    private static boolean isRethrown(Operation finish) {
        return finish.heard().getRethrow() && finish.call().getTransact().getEnding() != Finish.Ending.ABANDONED;
    }

    /// An error is one of its steps', which are judged, or one of the two that the walk gives by itself to a
    /// sound finish: that its time is out, or that a key is saturated.
    ///
    /// @param steps those that failed. A step is recorded with its finish's start.
    private static void checkError(Operation finish, List<Operation> steps, Findings findings) {
        if (!finish.heard().hasFailure()) {
            return;
        }
        Failure told = finish.heard().getFailure();
        long tookMillis = (finish.endNanos() - finish.startNanos()) / 1_000_000;
        findings.require(
                steps.stream()
                                .map(step -> step.heard().getFailure())
                                .anyMatch(given -> given.getCode() == told.getCode()
                                        && given.getMessage().equals(told.getMessage()))
                        || (finish.failedWith(Status.Code.UNAVAILABLE)
                                && !told.getEndsCall()
                                && tookMillis >= finish.call().getDeadlineMillis() / 2)
                        || (finish.failedWith(Status.Code.RESOURCE_EXHAUSTED) && told.hasSaturatedKey()),
                "%s was told %s, which no step had met",
                finish,
                told);
    }

    private static void checkAnswer(Facts facts, Operation finish, List<Dossier> attempts, Findings findings) {
        Outcome told = finish.heard().getOutcome();
        boolean threw = isRethrown(finish);
        for (Dossier attempt : attempts) {
            boolean landed = hasLanded(attempt.outcome())
                    || attempt.parts().stream()
                            .anyMatch(part -> facts.order(part.getCollection()).revisionOf(attempt.id()) > 0);
            boolean isOwn = !attempt.submits().isEmpty()
                    && attempt.submits().stream().allMatch(submit -> submit.callId() == callerOf(finish).callId);
            if (told.getOutcome() == Kind.LOST || threw) {
                findings.require(
                        !landed || (!isOwn && attempt.finalNanos() >= finish.startNanos()),
                        "%s was told %s, though %s landed",
                        finish,
                        finish.heard(),
                        attempt.id());
            }
        }
        if (hasLanded(told)) {
            findings.require(
                    attempts.stream()
                            .anyMatch(attempt -> attempt.id().equals(told.getId())
                                    && attempt.outcome().getOutcome() == told.getOutcome()),
                    "%s was told %s, which no step had learned",
                    finish,
                    told);
        }
        // Only the ledger's own losses have a time. For any other, no late copy may be able to take the ID.
        if (told.getOutcome() == Kind.LOST && !told.hasTime() && told.getReason() != Reason.PARTIAL_CLOSED) {
            findings.require(
                    attempts.stream()
                            .anyMatch(attempt -> attempt.outcome().getOutcome() == Kind.LOST
                                    && attempt.finalNanos() >= finish.startNanos()
                                    && attempt.finalNanos() <= finish.endNanos()),
                    "%s was told %s, but shut no ID out",
                    finish,
                    told);
        }
    }

    /// Each run's note must differ from every other's, so that the decline shows whose reads it rests on.
    private static void checkDecline(Facts facts, Operation finish, List<Operation> ofCall, Findings findings) {
        Finish run = finish.call().getTransact();
        if (run.getEnding() != Finish.Ending.GAVE_UP
                || !finish.outcome().getDeclined().getNote().equals(run.getWhy().getNote())) {
            return;
        }
        long beganNanos = ofCall.stream()
                .mapToLong(each -> each.startNanos()
                        - 1_000 * each.call().getTransact().getRun().getElapsedMicros())
                .min()
                .orElseThrow();
        for (Part read : run.getReadsList()) {
            findings.require(
                    facts.statesBetween(read, beganNanos - 1_000, finish.endNanos())
                            .anyMatch(revision -> Rules.valid(read, facts.order(read.getCollection()), revision)),
                    "%s was declined on %s, which never held meanwhile",
                    finish,
                    read);
        }
    }

    private static boolean hasLanded(Outcome outcome) {
        return outcome.getOutcome() == Kind.COMMITTED || outcome.getOutcome() == Kind.PARTIAL;
    }
}
