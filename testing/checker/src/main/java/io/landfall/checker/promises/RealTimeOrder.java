package io.landfall.checker.promises;

import io.landfall.api.Part;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import io.landfall.checker.facts.Timeline;
/// Every operation carries its revision, so linearizability needs no search: an operation that starts after another
/// has ended must not have a lower revision, and if it writes, it must have a higher one.

final class RealTimeOrder extends Promise {
    RealTimeOrder() {
        super("linearizable", "Reads and commits come after everything that anyone was told before they began.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        for (Operation read : facts.operations()) {
            if (!read.call().getChanges().getLocal()) {
                Facts.revisionRead(read)
                        .ifPresent(revision ->
                                requireNotBehind(facts.timeline(read.collection()), read, revision, findings));
            }
        }
        for (Dossier dossier : facts.dossiers()) {
            for (Part part : dossier.parts()) {
                long revision = facts.order(part.getCollection()).revisionOf(dossier.id());
                if (revision > 0) {
                    requireNotBehind(
                            facts.timeline(part.getCollection()),
                            dossier.submits().getFirst(),
                            revision - 1,
                            findings);
                }
            }
        }
    }

    private static void requireNotBehind(Timeline timeline, Operation operation, long found, Findings findings) {
        Timeline.Sighting earlier = timeline.highestBefore(operation.startNanos());
        if (earlier != null) {
            findings.require(
                    found >= earlier.revision(),
                    "%s met revision %s, after %s had seen %s",
                    operation,
                    found,
                    earlier.by(),
                    earlier.revision());
        }
    }
}
