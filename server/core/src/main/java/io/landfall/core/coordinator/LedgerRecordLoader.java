package io.landfall.core.coordinator;

import static java.util.Objects.requireNonNull;

import io.landfall.core.ledger.LedgerRecord;
import io.landfall.core.ledger.LedgerShard;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.CallOrigin;
import io.landfall.core.model.NameFate;
import io.landfall.core.model.TransactionId;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.Metric;
import io.landfall.core.runtime.ProposalBatcher;
import io.landfall.core.runtime.RestoreLoader;
import io.landfall.core.wire.Bytes;
import java.util.function.Consumer;

/// Loads an ID's [LedgerRecord] for as long as a request needs it, and turns away IDs that have expired, new names with
/// control characters, and names that belong to another request.
///
/// A task may run later, so it must look at the open runs only then.
final class LedgerRecordLoader {
    private final GroupContext context;
    private final LedgerShard ledger;
    private final ProposalBatcher proposals;
    private final TransactionTable transactions;

    LedgerRecordLoader(GroupContext context, LedgerShard ledger, TransactionTable transactions) {
        this.context = context;
        this.ledger = ledger;
        this.transactions = transactions;
        proposals = ledger.proposals();
    }

    void unlessRefused(ReplyAddress from, TransactionId id, CallOrigin origin, Consumer<LedgerRecord> task) {
        withEntry(id, record -> {
            if (ledger.restore().isLoading()) {
                // It began while this request waited for its record.
                proposals.answer(from, RestoreLoader.RESTORING);
            } else if (hasExpired(id, record)) {
                refuseExpired(from, id, record);
            } else if (id.hasHighControlCharacter() && isNew(id, record)) {
                proposals.answer(
                        from,
                        new ToGateway.Declined(
                                ToGateway.Declined.Why.INVALID, "an ID must not contain control characters"));
            } else if (!refusedAsOtherRequest(from, id.name(), origin, record)) {
                task.accept(record);
            }
        });
    }

    /// Earlier builds stored names with some control characters. Those keep their outcomes, attempts and repairs, so
    /// only the ledger can tell which to refuse.
    private boolean isNew(TransactionId id, LedgerRecord record) {
        return id.repairedName() == null
                && record.outcome() == null
                && transactions.fateOf(id.name(), record).isBlank();
    }

    /// Says whether the caller was refused because the name, or its open attempt, has another fingerprint.
    boolean refusedAsOtherRequest(ReplyAddress from, Bytes name, CallOrigin origin, LedgerRecord record) {
        if (origin.request() == 0) {
            return false;
        }
        CoordinatedTransaction open = transactions.ofName(name);
        if (!origin.differsFrom(record.request())
                && (open == null || !origin.differsFrom(open.origin().request()))) {
            return false;
        }
        context.mark(Metric.NAME_REUSED);
        proposals.answer(
                from,
                new ToGateway.Declined(
                        ToGateway.Declined.Why.OTHER_REQUEST, "'" + name + "'", transactions.fateOf(name, record)));
        return true;
    }

    boolean hasExpired(TransactionId id, LedgerRecord record) {
        CoordinatedTransaction open = transactions.ofName(id.name());
        return ledger.hasExpired(record, open == null ? null : open.header().id())
                || (open == null
                        && ledger.repairsExpired(record)
                        && transactions.ofName(requireNonNull(id.repairedName())) == null);
    }

    /// An expired name is kept only while it is pending or an open partial. Otherwise its rows may or may not be gone
    /// yet, so nothing may be said of it.
    private void refuseExpired(ReplyAddress from, TransactionId id, LedgerRecord record) {
        boolean isKept = record.hasOpenPartial() || transactions.ofName(id.name()) != null;
        NameFate fate = isKept ? transactions.fateOf(id.name(), record) : null;
        context.mark(Metric.EXPIRED);
        proposals.answer(
                from, new ToGateway.Declined(ToGateway.Declined.Why.EXPIRED, "'" + id + "' has expired", fate));
    }

    void withEntry(TransactionId id, Consumer<LedgerRecord> task) {
        LedgerRecord record = ledger.pin(id);
        whenLoadedAndNotFused(id, record, () -> {
            task.accept(record);
            ledger.release(record);
        });
    }

    /// Nobody knows yet whether an open joint will land, and it soon ends. So no task ever meets one of its name.
    private void whenLoadedAndNotFused(TransactionId id, LedgerRecord record, Runnable task) {
        ledger.whenLoaded(record, () -> {
            if (transactions.joints().ofName(id.name()) instanceof FusedTransaction joint) {
                joint.afterwards(() -> whenLoadedAndNotFused(id, record, task));
            } else {
                task.run();
            }
        });
    }
}
