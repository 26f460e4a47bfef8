package io.landfall.core.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.ledger.LedgerRecord;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.Metric;
import io.landfall.core.runtime.ProposalBatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Those who wait for one transaction's outcome.
final class WaitingCallers {
    /// @param submitted whether it sent the transaction, and so needs no more than its outcome if that is a commit
    /// @param instead what to do in place of answering it with the outcome
    private record Caller(
            ReplyAddress address,
            long deadlineNanos,
            boolean submitted,
            @Nullable Runnable instead) {}

    /// A larger transaction is slow by itself.
    private static final int MOST_TIMED_BYTES = 32 << 10;

    private final GroupContext context;
    private final ProposalBatcher proposals;
    private final LedgerRecord record;
    private final Supplier<TransactionOutcome> soFar;
    private final List<Caller> callers = new ArrayList<>(1);
    private @Nullable ReplyAddress timed;

    WaitingCallers(
            GroupContext context, ProposalBatcher proposals, LedgerRecord record, Supplier<TransactionOutcome> soFar) {
        this.context = context;
        this.proposals = proposals;
        this.record = record;
        this.soFar = soFar;
    }

    /// For the request that began the transaction. Only its wait spans the whole of it.
    void addFirstSubmit(ReplyAddress address, ToLedger.Submit submit) {
        timed = submit.bodyBytes() <= MOST_TIMED_BYTES ? address : null;
        addSubmit(address, submit.waitMillis());
    }

    /// A part has waited for a rival, so the transaction's time says nothing about the cluster's queues.
    void hindered() {
        timed = null;
    }

    void addSubmit(ReplyAddress address, int waitMillis) {
        add(address, waitMillis, true, null);
    }

    void addLookup(ReplyAddress address, int waitMillis) {
        add(address, waitMillis, false, null);
    }

    /// The task runs as soon as the outcome is decided, before any other attempt can begin. If the wait ends first,
    /// the caller is told "pending" and the task is dropped.
    void addTask(ReplyAddress address, int waitMillis, Runnable task) {
        add(address, waitMillis, false, task);
    }

    private void add(ReplyAddress address, int waitMillis, boolean submitted, @Nullable Runnable instead) {
        if (waitMillis == 0) {
            answerPending(address);
            return;
        }
        callers.add(new Caller(address, context.nanoTime() + MILLISECONDS.toNanos(waitMillis), submitted, instead));
    }

    void answerImpatient(long nowNanos) {
        int kept = 0;
        for (int i = 0; i < callers.size(); i++) {
            Caller caller = callers.get(i);
            if (nowNanos - caller.deadlineNanos >= 0) {
                answerPending(caller.address);
            } else {
                callers.set(kept++, caller);
            }
        }
        if (kept < callers.size()) {
            callers.subList(kept, callers.size()).clear();
        }
    }

    /// "Committed everywhere" need not wait for the ledger, since any successor would find the same. The rest must,
    /// and so must a name's fate. So must a repair: until its record has closed the partial, a successor would
    /// show that as open.
    void answerAll(TransactionOutcome outcome) {
        boolean committed = outcome.kind() == TransactionOutcome.Kind.COMMITTED;
        context.mark(
                committed
                        ? Metric.COMMITTED
                        : outcome.kind() == TransactionOutcome.Kind.LOST ? Metric.LOST : Metric.PARTIAL);
        for (Caller caller : callers) {
            if (committed && caller.submitted && !record.isRepair()) {
                context.reply(
                        caller.address, new ToGateway.OutcomeReply(outcome, false, null, caller.address.equals(timed)));
            } else if (caller.instead == null) {
                proposals.answer(caller.address, new ToGateway.OutcomeReply(outcome, false, record.fate()));
            }
        }
        // A task may bind the name to a fingerprint that the others were not checked against, so it goes last.
        for (Caller caller : callers) {
            if (caller.instead != null) {
                caller.instead.run();
            }
        }
    }

    private void answerPending(ReplyAddress address) {
        TransactionOutcome pending = soFar.get();
        proposals.answer(address, new ToGateway.OutcomeReply(pending, false, record.fateWhileOpen(pending)));
    }
}
