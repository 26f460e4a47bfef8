package io.landfall.core.collection;

import static io.landfall.core.runtime.MemoryAccount.NO_CLIENT;

import io.landfall.core.collection.DueTimers.Due;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Timer;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.Metric;
import io.landfall.core.runtime.ProposalBatcher;
import io.landfall.core.runtime.RowCache;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;

/// Ends timers that are due, with ordinary atomic transactions.
///
/// Invariant: a timer's adds are applied at most once, and only together with the deletion of its key at the revision
/// that set it. That rests on the transaction's checks alone. So any leader, deposed or not, may submit the same lapse
/// any number of times under new names, and an answer only decides when to look again.
final class Lapses {
    private static final int TIMEOUT_MILLIS = 2_000;
    private static final long RETRY_MILLIS = 500;
    /// For an add that cannot apply until somebody writes its key.
    private static final long STUCK_RETRY_MILLIS = 30_000;

    private static final class Job {
        final long heapBytes;
        final Runnable done;
        int unfinished;

        Job(DueTimers page, Runnable done) {
            heapBytes = page.heapBytes;
            unfinished = page.timers.size();
            this.done = done;
        }
    }

    private final GroupContext context;
    private final ProposalBatcher proposals;
    private final RowCache<KeyLock> cache;
    private final TimerClock clock;
    private final ObjLongConsumer<Bytes> retry;
    private final Set<Job> jobs = new HashSet<>();
    private final OwnHeaders headers;

    /// @param retry takes the row of a timer that may still be there, and how long to leave it
    Lapses(
            GroupContext context,
            ProposalBatcher proposals,
            RowCache<KeyLock> cache,
            TimerClock clock,
            ObjLongConsumer<Bytes> retry) {
        this.context = context;
        this.proposals = proposals;
        this.cache = cache;
        this.clock = clock;
        this.retry = retry;
        headers = new OwnHeaders(context, proposals, "expiry");
        proposals.atEnd(() -> jobs.forEach(job -> context.memory().release(NO_CLIENT, job.heapBytes)));
    }

    /// Says whether there was memory for it.
    ///
    /// @param done runs later, once each timer has ended or been left for a retry
    boolean tryStart(DueTimers page, Runnable done) {
        if (!context.memory().tryCharge(NO_CLIENT, page.heapBytes)) {
            return false;
        }
        Job job = new Job(page, done);
        jobs.add(job);
        lapse(
                page.timers.stream()
                        .map(timer -> timer.withoutAddsTo(context::isDropped))
                        .toList(),
                job);
        return true;
    }

    private void lapse(List<Due> timers, Job job) {
        List<KeyLock> keys =
                timers.stream().map(timer -> cache.pin(timer.key())).toList();
        cache.whenLoaded(keys, () -> {
            List<LapseBatch> batches = batch(timers, keys);
            keys.forEach(cache::unpin);
            // No check covers the write that has cancelled a timer, so that write must have committed.
            proposals.afterCommit(() -> batches.forEach(batch -> submit(batch, job)));
        });
    }

    /// Only timers that need the same collections share a batch, so a dead collection stops no others.
    private List<LapseBatch> batch(List<Due> timers, List<KeyLock> keys) {
        List<LapseBatch> batches = new ArrayList<>();
        Map<Set<Integer>, LapseBatch> open = new HashMap<>();
        for (int i = 0; i < timers.size(); i++) {
            Due timer = timers.get(i);
            boolean lapses = keys.get(i).state.revision() == timer.revision();
            Set<Integer> others = new HashSet<>();
            for (Timer.Add add : timer.adds()) {
                if (lapses && add.collection() != context.group()) {
                    others.add(add.collection());
                }
            }
            LapseBatch batch = open.get(others);
            if (batch == null
                    || !batch.hasRoomFor(timer, lapses, context.sizes().fullBytes())) {
                batch = new LapseBatch(context.group());
                open.put(others, batch);
                batches.add(batch);
            }
            batch.add(timer, lapses);
        }
        return batches;
    }

    private void submit(LapseBatch batch, Job job) {
        // Its age counts from the deadline, so that rivals cannot starve it.
        long lateMillis =
                clock.nowMillis() - Timer.deadlineMillis(batch.timers.getFirst().row());
        TransactionHeader header = headers.next(context.wallMillis() - lateMillis);
        context.submit(
                new ToLedger.Submit(header, batch.collections(), batch.bodies(), TIMEOUT_MILLIS, 2 * TIMEOUT_MILLIS),
                outcome -> {
                    if (!proposals.hasEnded()) {
                        answered(batch, outcome, job);
                    }
                });
    }

    private void answered(LapseBatch batch, TransactionOutcome outcome, Job job) {
        List<Due> timers = batch.timers;
        Reason reason = outcome.reason();
        if (outcome.kind() == TransactionOutcome.Kind.COMMITTED) {
            count(batch.lapsing);
            finish(timers.size(), job);
        } else if (timers.size() > 1 && (reason == Reason.STALE || reason == Reason.OVERFLOW) && !isRowGone(outcome)) {
            // Halves are less likely to meet the next confirmation, and have smaller sums.
            lapse(timers.subList(0, timers.size() / 2), job);
            lapse(timers.subList(timers.size() / 2, timers.size()), job);
        } else if (reason.isFailedAdd()) {
            List<Due> stuck = batch.lapsing.stream()
                    .filter(timer -> hasRefusedAdd(timer, outcome))
                    .toList();
            context.mark(Metric.LAPSE_STUCK, stuck.size());
            leave(stuck, STUCK_RETRY_MILLIS, job);
            lapse(timers.stream().filter(timer -> !stuck.contains(timer)).toList(), job);
        } else {
            leave(timers, RETRY_MILLIS, job);
        }
    }

    /// Whether another lapse, as of an earlier leader, has ended some of these timers. Only the rows can say which.
    private static boolean isRowGone(TransactionOutcome loss) {
        return loss.parts().stream()
                .anyMatch(part -> part.partState() instanceof PartState.Refused refused && Timer.isRow(refused.key()));
    }

    private static boolean hasRefusedAdd(Due timer, TransactionOutcome loss) {
        return loss.parts().stream()
                .anyMatch(part -> part.partState() instanceof PartState.Refused refused
                        && refused.reason().isFailedAdd()
                        && timer.adds().stream()
                                .anyMatch(add -> add.collection() == part.collection()
                                        && add.key().equals(refused.key())));
    }

    private void count(List<Due> lapsed) {
        long now = clock.nowMillis();
        context.mark(Metric.LAPSE, lapsed.size());
        lapsed.forEach(timer -> context.mark(Metric.LAPSE_MICROS, 1000 * (now - Timer.deadlineMillis(timer.row()))));
    }

    private void leave(List<Due> timers, long delayMillis, Job job) {
        timers.forEach(timer -> retry.accept(timer.row(), delayMillis));
        finish(timers.size(), job);
    }

    private void finish(int timers, Job job) {
        job.unfinished -= timers;
        if (job.unfinished == 0 && jobs.remove(job)) {
            context.memory().release(NO_CLIENT, job.heapBytes);
            job.done.run();
        }
    }
}
