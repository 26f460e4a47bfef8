package io.landfall.checker.promises;

import io.landfall.api.LockedKey;
import io.landfall.api.Outcome;
import io.landfall.api.Reason;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import io.landfall.checker.facts.Use;
import java.util.stream.Stream;

final class AtomicsAreWhole extends Promise {
    AtomicsAreWhole() {
        super(
                "atomic-whole",
                "An atomic transaction is never partial. No other lacks its revisions, or is said to lock a key.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        for (Dossier dossier : facts.dossiers()) {
            boolean isAtomic = dossier.isAtomic();
            for (Dossier.Told told : dossier.told()) {
                Outcome outcome = told.outcome();
                if (isAtomic) {
                    findings.require(
                            outcome.getOutcome() != Outcome.Kind.PARTIAL && outcome.getReason() != Reason.OVERTAKEN,
                            "%s was told that a rival took the keys of an atomic transaction: %s",
                            told.by(),
                            outcome);
                } else if (outcome.getWithoutRevisions()) {
                    findings.require(
                            atomicSubmits(dossier).findAny().isPresent(),
                            "%s got no revisions for %s",
                            told.by(),
                            outcome);
                }
            }
        }
        for (Operation operation : facts.operations()) {
            LockedKey lock = operation.heard().hasOutcome()
                    ? operation.heard().getOutcome().getLocked()
                    : operation.heard().getFailure().getLocked();
            if (!lock.getTransaction().isEmpty()) {
                findings.require(mayHaveLocked(facts, lock, operation), "%s was wrongly told of %s", operation, lock);
            }
        }
    }

    private static boolean mayHaveLocked(Facts facts, LockedKey lock, Operation waiter) {
        return facts.dossier(lock.getTransaction()) instanceof Dossier holder
                && atomicSubmits(holder)
                        .filter(submit -> submit.startNanos() <= waiter.endNanos())
                        .flatMap(submit -> Dossier.content(submit).stream())
                        .anyMatch(part -> part.getCollection().equals(lock.getCollection())
                                && Use.byKey(part).containsKey(lock.getKey()));
    }

    private static Stream<Operation> atomicSubmits(Dossier dossier) {
        return dossier.calls().stream().filter(call -> call.call().getSubmit().getAtomic());
    }
}
