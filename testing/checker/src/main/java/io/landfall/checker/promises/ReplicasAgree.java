package io.landfall.checker.promises;

import io.landfall.api.Change;
import io.landfall.api.ChangesResponse;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.CommitOrder;
import io.landfall.checker.facts.Facts;

final class ReplicasAgree extends Promise {
    ReplicasAgree() {
        super("one-order", "Every replica, at every time, shows the same commit order, without gaps.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        for (Operation operation : facts.operations()) {
            if (!operation.heard().hasChanges()) {
                continue;
            }
            CommitOrder order = facts.order(operation.collection());
            ChangesResponse page = operation.heard().getChanges();
            long revision = operation.call().getChanges().getAfter();
            findings.require(
                    page.getChangesCount() > 0 || revision >= page.getRevision(),
                    "%s left out the changes up to %s",
                    operation,
                    page.getRevision());
            for (Change change : page.getChangesList()) {
                revision++;
                Object expected =
                        revision <= Math.min(order.last(), page.getRevision()) ? order.change(revision) : "nothing";
                findings.require(
                        change.equals(expected), "%s has %s where another answer has %s", operation, change, expected);
            }
        }
    }
}
