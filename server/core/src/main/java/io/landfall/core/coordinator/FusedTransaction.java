package io.landfall.core.coordinator;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.landfall.core.ledger.BeginRecord;
import io.landfall.core.ledger.LedgerRecord;
import io.landfall.core.ledger.LedgerShard;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.runtime.Convoy;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.Joint;
import io.landfall.core.runtime.Metric;
import io.landfall.core.runtime.TransactionObserver.Cause;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Takes a transaction through a convoy, with no ticket and no message. It commits, or leaves no trace and is served
/// again in two rounds.
///
/// Invariants:
/// - It is decided when it is listed. It then holds all its keys, and the [CutGate] is open.
/// - Its name is open until its row is written or its keys are free. Nothing is said about the name meanwhile.
/// - It is answered only once its block is settled.
final class FusedTransaction implements Joint.Owner, CutGate.Awaited {
    private enum Phase {
        CHECKING,
        /// Waiting for a cut's pause to end.
        PASSED,
        LISTED,
        /// Recorded, or being released.
        OVER
    }

    private final GroupContext context;
    private final LedgerShard ledger;
    private final TransactionTable transactions;
    private final ReplyAddress from;
    private final ToLedger.Submit submit;
    private final BeginRecord binding;
    private final LedgerRecord record;
    private final long startNanos;
    private final Joint joint;
    private Phase phase = Phase.CHECKING;

    /// Other requests about its name.
    private @Nullable List<Runnable> waiting;

    /// The caller has charged the client for [CoordinatedTransaction#heapBytes].
    FusedTransaction(
            GroupContext context,
            LedgerShard ledger,
            TransactionTable transactions,
            Convoy convoy,
            ReplyAddress from,
            ToLedger.Submit submit,
            BeginRecord binding) {
        this.context = context;
        this.ledger = ledger;
        this.transactions = transactions;
        this.from = from;
        this.submit = submit;
        this.binding = binding;
        record = ledger.pin(binding.header().id());
        startNanos = context.nanoTime();
        joint = convoy.check(context.group(), binding.header(), submit, from.client(), this);
    }

    Bytes name() {
        return binding.header().id().name();
    }

    long startNanos() {
        return startNanos;
    }

    boolean isListed() {
        return phase == Phase.LISTED;
    }

    void afterwards(Runnable request) {
        waiting = waiting == null ? new ArrayList<>(1) : waiting;
        waiting.add(request);
    }

    @Override
    public void checked(boolean passed) {
        if (phase == Phase.CHECKING && passed) {
            phase = Phase.PASSED;
            advance();
        } else if (phase == Phase.CHECKING) {
            context.mark(Metric.JOINT_HINDERED);
            fallBack();
        }
    }

    void advance() {
        if (phase == Phase.PASSED && transactions.cutGate().allowsCommit()) {
            if (joint.list()) {
                phase = Phase.LISTED;
            } else {
                fallBack();
            }
        }
    }

    /// Its parts that have passed hold keys that nothing revokes, so it may not wait long for a store or a cut. One
    /// that only waits for busy loops stays, since two rounds would make them busier and free its keys no sooner.
    void giveUpIfHeldUp() {
        if (phase == Phase.PASSED || (phase == Phase.CHECKING && joint.isLoading())) {
            context.mark(Metric.JOINT_TIMED_OUT);
            fallBack();
        }
    }

    /// Its block lacks this shard's share, so whatever its collections have committed of it is discarded.
    void convoyEnded() {
        if (phase == Phase.LISTED) {
            context.mark(Metric.JOINT_ABANDONED);
            fallBack();
            transactions.cutGate().abandoned(this);
        }
    }

    /// The term is over, and so is the convoy.
    void end() {
        if (phase != Phase.OVER) {
            phase = Phase.OVER;
            joint.release(() -> {});
        }
        releaseMemory();
    }

    /// Its PENDs leave only once its keys are free, or it would be its own rival.
    private void fallBack() {
        phase = Phase.OVER;
        joint.release(() -> {
            if (!ledger.proposals().hasEnded()) {
                close();
                transactions.joints().fellBack(from, submit, context.nanoTime() - startNanos);
                serveWaiting();
            }
        });
    }

    @Override
    public int recordBytes() {
        return record.bytesToLand(binding);
    }

    @Override
    public void record(List<TransactionOutcome.Share> committedParts) {
        phase = Phase.OVER;
        TransactionOutcome outcome = new TransactionOutcome(
                TransactionOutcome.Kind.COMMITTED, Reason.NONE, 0, committedParts, binding.stamp());
        long positionBefore = ledger.feed().position();
        ledger.land(record, binding, outcome);
        for (TransactionOutcome.Share part : outcome.parts()) {
            if (part.partState() instanceof PartState.Committed(long revision)) {
                transactions.collectionTracker().of(part.collection()).reached(revision);
            }
        }
        transactions.cutGate().closed(this, outcome, positionBefore);
        ledger.proposals().afterCommit(() -> answer(outcome));
        close();
        serveWaitingAfterTheShare();
    }

    private void answer(TransactionOutcome commit) {
        long now = context.nanoTime();
        long waitNanos = now - startNanos + TransactionTiming.earlierNanos(binding);
        context.mark(Metric.COMMITTED);
        context.mark(Metric.FUSED);
        context.mark(Metric.TRANSACT_MICROS, NANOSECONDS.toMicros(waitNanos));
        context.mark(Metric.TRANSACT_ATTEMPTS, binding.header().id().attempt());
        if (!submit.traceparent().isEmpty() || waitNanos >= context.observer().slowNanos()) {
            new TransactionTiming(context, binding, startNanos, 0, submit.traceparent())
                    .closed(now, commit, new Cause.Rounds());
        }
        context.reply(from, new ToGateway.OutcomeReply(commit, false, null, WaitingCallers.isTimed(submit)));
    }

    private void close() {
        transactions.joints().remove(this);
        releaseMemory();
        ledger.release(record);
    }

    private void releaseMemory() {
        context.memory().release(from.client(), CoordinatedTransaction.heapBytes(submit, record));
    }

    /// Any number may wait, and each may decide a loss, which [#recordBytes] has not counted.
    private void serveWaitingAfterTheShare() {
        if (waiting != null) {
            context.soon(() -> {
                if (!ledger.proposals().hasEnded()) {
                    serveWaiting();
                }
            });
        }
    }

    private void serveWaiting() {
        if (waiting != null) {
            waiting.forEach(Runnable::run);
        }
    }
}
