package io.landfall.core.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.ledger.BeginRecord;
import io.landfall.core.ledger.LedgerRecord;
import io.landfall.core.ledger.LedgerShard;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Part;
import io.landfall.core.runtime.Convoy;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.wire.Bytes;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A coordinator's open [FusedTransaction]s. A name has one of these or a ticket, and never both.
final class JointTable {
    private static final long LONGEST_UNLISTED_NANOS = MILLISECONDS.toNanos(100);

    /// A larger part is slow by itself, and would hold up its block.
    private static final int MOST_PART_BYTES = 4 << 10;

    interface Fallback {
        /// Serves the submit afresh, and not as a joint.
        void serve(ReplyAddress from, ToLedger.Submit submit, long waitedNanos);
    }

    private final GroupContext context;
    private final LedgerShard ledger;
    private final TransactionTable transactions;
    private final Fallback fallback;

    /// Oldest first.
    private final Map<Bytes, FusedTransaction> byName = new LinkedHashMap<>();

    JointTable(GroupContext context, LedgerShard ledger, TransactionTable transactions, Fallback fallback) {
        this.context = context;
        this.ledger = ledger;
        this.transactions = transactions;
        this.fallback = fallback;
    }

    /// Says whether it took the transaction, whose name must be neither open nor decided. A repair closes a partial,
    /// which another request may be about to do, so it always has a ticket.
    boolean tryBegin(ReplyAddress from, ToLedger.Submit submit, LedgerRecord record, BeginRecord binding) {
        Convoy convoy = ledger.proposals().convoy();
        if (convoy == null || record.isRepair() || !convoy.takes(submit.collections())) {
            return false;
        }
        for (byte[] body : submit.bodies()) {
            if (body.length > MOST_PART_BYTES || !Part.touchesOnlyPlainKeys(body)) {
                return false;
            }
        }
        FusedTransaction joint = new FusedTransaction(context, ledger, transactions, convoy, from, submit, binding);
        byName.put(joint.name(), joint);
        return true;
    }

    @Nullable
    FusedTransaction ofName(Bytes name) {
        return byName.isEmpty() ? null : byName.get(name);
    }

    void remove(FusedTransaction joint) {
        byName.remove(joint.name());
    }

    void fellBack(ReplyAddress from, ToLedger.Submit submit, long waitedNanos) {
        fallback.serve(from, submit, waitedNanos);
    }

    int size() {
        return byName.size();
    }

    /// Nothing that is done to one of them removes it within that call, but for recording it.
    Stream<FusedTransaction> oldestFirst() {
        return byName.values().stream();
    }

    /// Says whether any is open.
    boolean tick() {
        long now = context.nanoTime();
        long longestNanos = context.patienceNanos(LONGEST_UNLISTED_NANOS);
        oldestFirst()
                .takeWhile(joint -> now - joint.startNanos() >= longestNanos)
                .forEach(FusedTransaction::giveUpIfHeldUp);
        return !byName.isEmpty();
    }
}
