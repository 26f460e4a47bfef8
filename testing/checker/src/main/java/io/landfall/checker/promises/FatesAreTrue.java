package io.landfall.checker.promises;

import io.grpc.Status;
import io.landfall.api.Attempt;
import io.landfall.api.Fate;
import io.landfall.api.Fate.State;
import io.landfall.api.Outcome;
import io.landfall.api.Reason;
import io.landfall.checker.Findings;
/// The outcome within a fate is judged like any other answer about its attempt, so this judges the rest.
import io.landfall.checker.Operation;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import io.landfall.checker.facts.Name;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

final class FatesAreTrue extends Promise {
    FatesAreTrue() {
        super(
                "name-fate",
                "An answer gives the true fate and attempts of its name, and advises no retry once that has landed.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        for (Name name : facts.names()) {
            List<Dossier.Told> deciding = name.told().stream()
                    .filter(told -> !Set.of(State.LOST, State.PENDING).contains(stateOf(told.outcome())))
                    .sorted(Comparator.comparingLong(told -> told.by().endNanos()))
                    .toList();
            for (Operation call : name.calls()) {
                if (!deciding.isEmpty() && deciding.getFirst().by().endNanos() < call.startNanos()) {
                    checkItIsTold(call, deciding.getFirst(), findings);
                }
                if (call.fate().getState() != State.STATE_UNSPECIFIED) {
                    checkHolder(facts, name, call, findings);
                    checkAttempts(facts, name, call, findings);
                }
            }
        }
    }

    private static void checkItIsTold(Operation call, Dossier.Told decided, Findings findings) {
        boolean couldMislead = call.outcome().getOutcome() == Outcome.Kind.LOST
                || (call.call().hasLookup() && call.failedWith(Status.Code.NOT_FOUND))
                || call.fate().getState() != State.STATE_UNSPECIFIED;
        State truth = stateOf(decided.outcome());
        State said = call.fate().getState();
        boolean sameAttempt = truth == State.DECLINED
                || call.fate().getAttempt().equals(decided.outcome().getId());
        findings.require(
                !couldMislead
                        || (sameAttempt && said == truth && !call.outcome().getRetryable()),
                "%s was told %s after %s had been told %s",
                call,
                call.heard(),
                decided.by(),
                decided.outcome());
    }

    private static void checkHolder(Facts facts, Name name, Operation call, Findings findings) {
        Fate fate = call.fate();
        findings.require(fate.getName().equals(name.name()), "%s got the fate of another name: %s", call, fate);
        if (fate.getState() != State.LOST) {
            Outcome holder = fate.hasOutcome() ? fate.getOutcome() : call.outcome();
            findings.require(
                    holder.getId().equals(fate.getAttempt())
                            && Dossier.nameOf(holder.getId()).equals(name.name())
                            && stateOf(holder) == fate.getState(),
                    "%s got a fate that does not fit its outcome: %s",
                    call,
                    call.heard());
            return;
        }
        for (Dossier attempt : name.attempts()) {
            findings.require(
                    !wasSeenToLand(facts, attempt, call.startNanos()),
                    "%s was told that its name is lost, but %s had landed",
                    call,
                    attempt.id());
            findings.require(
                    !attempt.id().equals(fate.getNextId()) || attempt.finalNanos() >= call.startNanos(),
                    "%s was offered %s, which already had an outcome",
                    call,
                    attempt.id());
        }
    }

    private static void checkAttempts(Facts facts, Name name, Operation call, Findings findings) {
        Fate fate = call.fate();
        for (Attempt listed : fate.getAttemptsList()) {
            Dossier attempt = facts.dossier(listed.getId());
            findings.require(
                    attempt == null
                            ? listed.getReason() == Reason.DECLINED
                            : !attempt.isFinal() || agree(listed, attempt.outcome()),
                    "%s lists %s, which is not how that attempt ended",
                    call,
                    listed);
        }
        long mustListBefore = Math.min(call.startNanos(), earliestDecision(facts, name, fate));
        long missing = name.attempts().stream()
                .filter(attempt ->
                        attempt.finalNanos() < mustListBefore || attempt.id().equals(fate.getAttempt()))
                .filter(attempt -> fate.getAttemptsList().stream()
                        .noneMatch(each -> each.getId().equals(attempt.id())))
                .count();
        findings.require(missing <= fate.getUnlisted(), "%s leaves out %s attempts: %s", call, missing, fate);
    }

    /// Attempts that lose after a name has landed or was declined need not be listed.
    private static long earliestDecision(Facts facts, Name name, Fate fate) {
        Dossier holder = facts.dossier(fate.getAttempt());
        return switch (fate.getState()) {
            case COMMITTED, PARTIAL -> holder == null ? 0 : holder.submittedNanos();
            case DECLINED ->
                name.calls().stream()
                        .filter(call -> call.call().hasDecline())
                        .mapToLong(Operation::startNanos)
                        .min()
                        .orElse(0);
            default -> Long.MAX_VALUE;
        };
    }

    private static boolean agree(Attempt listed, Outcome outcome) {
        boolean sameEnd = listed.getOutcome() == outcome.getOutcome() && listed.getReason() == outcome.getReason();
        return (sameEnd || listed.getOutcome() == Outcome.Kind.PENDING)
                && listed.getTime().equals(outcome.getTime());
    }

    private static boolean wasSeenToLand(Facts facts, Dossier attempt, long beforeNanos) {
        return attempt.parts().stream().anyMatch(part -> {
            long revision = facts.order(part.getCollection()).revisionOf(attempt.id());
            return revision > 0
                    && revision <= facts.timeline(part.getCollection()).atLeast(beforeNanos);
        });
    }

    /// The fate of a name whose latest word is this outcome.
    private static State stateOf(Outcome outcome) {
        return switch (outcome.getOutcome()) {
            case COMMITTED -> State.COMMITTED;
            case PARTIAL -> State.PARTIAL;
            case PENDING -> State.PENDING;
            default -> outcome.getReason() == Reason.DECLINED ? State.DECLINED : State.LOST;
        };
    }
}
