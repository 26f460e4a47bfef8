package io.landfall.checker.promises;

import io.landfall.api.Action;
import io.landfall.api.Entry;
import io.landfall.api.Put;
import io.landfall.api.ReadRequest;
import io.landfall.api.ReadResponse;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.CommitOrder;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;

/// A tentative read may be out of date, so this judges only where its values came from. [ChecksHeld] judges what
/// became of the transactions that relied on them.
final class TentativeReads extends Promise {
    /// The revision of a tentative answer. Provisional revisions are above it.
    static final long NO_REVISION = 1L << 62;

    TentativeReads() {
        super(
                "tentative-reads",
                "A read is tentative only if it asked to be. It shows committed writes, or marks a write as provisional.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        for (Operation operation : facts.operations()) {
            ReadRequest request = operation.call().getRead();
            ReadResponse response = operation.heard().getRead();
            if (!response.getTentative()) {
                continue;
            }
            findings.require(
                    request.getTentative()
                            && response.getRevision() == NO_REVISION
                            && response.getEntriesList().stream()
                                    .map(Entry::getKey)
                                    .toList()
                                    .equals(request.getKeysList()),
                    "%s was answered with %s",
                    operation,
                    response);
            for (Entry entry : response.getEntriesList()) {
                findings.require(
                        entry.getProvisional()
                                ? request.hasTurn()
                                        && !request.getTurn().getShared()
                                        && wasSubmitted(facts, operation, entry)
                                : hadCommitted(facts, operation, entry),
                        "%s was shown %s",
                        operation,
                        entry);
            }
        }
    }

    private static boolean hadCommitted(Facts facts, Operation read, Entry entry) {
        CommitOrder order = facts.order(read.collection());
        return entry.equals(order.entryAt(entry.getKey(), entry.getRevision()))
                && entry.getRevision() <= facts.timeline(read.collection()).atMost(read.endNanos());
    }

    /// Any content that was sent under the ID counts, because one that never got the ID may still have been staged.
    private static boolean wasSubmitted(Facts facts, Operation read, Entry entry) {
        Dossier writer = facts.dossier(entry.getTransaction());
        return writer != null
                && entry.getRevision() > NO_REVISION
                && writer.calls().stream()
                        .filter(call -> call.startNanos() <= read.endNanos())
                        .flatMap(call -> Dossier.content(call).stream())
                        .filter(part -> part.getCollection().equals(read.collection()))
                        .flatMap(part -> part.getActionsList().stream())
                        .anyMatch(action -> mayWrite(action, entry));
    }

    private static boolean mayWrite(Action action, Entry entry) {
        Put.Builder put = Put.newBuilder().setKey(entry.getKey());
        return switch (entry.getValueCase()) {
            case TEXT -> action.getPut().equals(put.setText(entry.getText()).build());
            case BYTES -> action.getPut().equals(put.setBytes(entry.getBytes()).build());
            case INT ->
                action.getPut().equals(put.setInt(entry.getInt()).build())
                        || action.getAdd().getKey().equals(entry.getKey());
            case VALUE_NOT_SET -> false;
        };
    }
}
