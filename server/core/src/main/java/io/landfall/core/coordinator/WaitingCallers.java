package io.landfall.core.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.ledger.LedgerRecord;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.LockedKey;
import io.landfall.core.model.NameFate;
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

    /// How long a lookup of an atomic commit waits for its revisions, if its deadline allows. They usually take a
    /// round.
    private static final int REVISIONS_WAIT_MILLIS = 2_000;

    private final GroupContext context;
    private final ProposalBatcher proposals;
    private final LedgerRecord record;
    private final Supplier<TransactionOutcome> soFar;
    private final List<Caller> callers = new ArrayList<>(1);
    private @Nullable ReplyAddress timed;
    private @Nullable LockedKey lock;
    private boolean committedEarly;

    WaitingCallers(
            GroupContext context, ProposalBatcher proposals, LedgerRecord record, Supplier<TransactionOutcome> soFar) {
        this.context = context;
        this.proposals = proposals;
        this.record = record;
        this.soFar = soFar;
    }

    /// For the request that began the transaction. Only its wait spans the whole of it.
    void addFirstSubmit(ReplyAddress address, ToLedger.Submit submit) {
        timed = isTimed(submit) ? address : null;
        addSubmit(address, submit.waitMillis());
    }

    static boolean isTimed(ToLedger.Submit submit) {
        return submit.bodyBytes() <= MOST_TIMED_BYTES;
    }

    /// A part has waited for a rival, so the transaction's time says nothing about the cluster's queues.
    void hindered() {
        timed = null;
    }

    void lockedOut(LockedKey by) {
        lock = by;
    }

    void addSubmit(ReplyAddress address, int waitMillis) {
        if (committedEarly) {
            answerCommitted(address, soFar.get());
        } else {
            add(address, waitMillis, true, null);
        }
    }

    void addLookup(ReplyAddress address, ToLedger.Lookup lookup) {
        int forRevisionsMillis = committedEarly ? Math.min(REVISIONS_WAIT_MILLIS, lookup.longestWaitMillis()) : 0;
        add(address, Math.max(lookup.waitMillis(), forRevisionsMillis), false, null);
    }

    /// The task runs as soon as the outcome is decided, before any other attempt can begin. If the wait ends first,
    /// the caller is told "pending" and the task is dropped.
    void addTask(ReplyAddress address, int waitMillis, Runnable task) {
        add(address, waitMillis, false, task);
    }

    private void add(ReplyAddress address, int waitMillis, boolean submitted, @Nullable Runnable instead) {
        if (waitMillis == 0) {
            answerSoFar(address);
            return;
        }
        callers.add(new Caller(address, context.nanoTime() + MILLISECONDS.toNanos(waitMillis), submitted, instead));
    }

    void answerImpatient(long nowNanos) {
        int kept = 0;
        for (int i = 0; i < callers.size(); i++) {
            Caller caller = callers.get(i);
            if (nowNanos - caller.deadlineNanos >= 0) {
                answerSoFar(caller.address);
            } else {
                callers.set(kept++, caller);
            }
        }
        if (kept < callers.size()) {
            callers.subList(kept, callers.size()).clear();
        }
    }

    /// For an atomic commit. The other callers go on waiting, for its revisions.
    void answerSubmits(TransactionOutcome commit) {
        committedEarly = true;
        for (int i = callers.size() - 1; i >= 0; i--) {
            if (callers.get(i).submitted) {
                answerCommitted(callers.remove(i).address, commit);
            }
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
                answerCommitted(caller.address, outcome);
            } else if (caller.instead == null) {
                proposals.answer(caller.address, reply(outcome, record.fate()));
            }
        }
        // A task may bind the name to a fingerprint that the others were not checked against, so it goes last.
        for (Caller caller : callers) {
            if (caller.instead != null) {
                caller.instead.run();
            }
        }
    }

    private void answerCommitted(ReplyAddress address, TransactionOutcome commit) {
        context.reply(address, new ToGateway.OutcomeReply(commit, false, null, address.equals(timed)));
    }

    private void answerSoFar(ReplyAddress address) {
        TransactionOutcome outcome = soFar.get();
        proposals.answer(address, reply(outcome, record.fateWhileOpen(outcome)));
    }

    private ToGateway.OutcomeReply reply(TransactionOutcome outcome, NameFate fate) {
        return new ToGateway.OutcomeReply(outcome, false, fate, false, outcome.landed() ? null : lock);
    }
}
