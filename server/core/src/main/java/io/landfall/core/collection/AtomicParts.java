package io.landfall.core.collection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.message.ToLedger;
import io.landfall.core.model.InternalKeys;
import io.landfall.core.model.LockedKey;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.OldestLock;
import io.landfall.core.wire.Bytes;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// A collection's staged atomic parts, in the order in which they were staged.
///
/// The caller of any of them may have been told "committed" already. So whatever takes a key's value for the truth, be
/// it a read or a refusal, first waits for those that write the key and were staged when it arrived. It waits for no
/// later one, and so a stream of writers cannot starve it.
final class AtomicParts {
    /// A part that has been staged for this long is named to those who wait for it, and this often.
    static final long EXPLAIN_NANOS = MILLISECONDS.toNanos(100);

    /// A coordinator that has been asked for this long, and has not said what it waits for, is itself the cause.
    private static final long SILENT_NANOS = SECONDS.toNanos(1);

    /// A part that has been staged for this long waits for a fault to end.
    private static final long STUCK_NANOS = SECONDS.toNanos(5);

    /// One part's place among them.
    static final class Staging {
        private final LivePart part;
        private final long number;
        private final long sinceNanos;
        private @Nullable Staging earlier;
        private @Nullable Staging later;

        /// Runs once the part is final.
        @Nullable
        Runnable whenFinal;

        private int awaitedGroup;
        private long askedNanos;
        private boolean unanswered;
        private long unansweredSinceNanos;

        private Staging(LivePart part, long number) {
            this.part = part;
            this.number = number;
            awaitedGroup = part.ticket.shard();
            sinceNanos = part.holdStartNanos;
            askedNanos = sinceNanos;
        }

        void awaits(int group) {
            awaitedGroup = group;
            unanswered = false;
        }
    }

    private final GroupContext context;
    private @Nullable Staging earliest;
    private @Nullable Staging latest;
    private long stagings;

    AtomicParts(GroupContext context) {
        this.context = context;
    }

    /// Stands for the present, among the stagings.
    long now() {
        return stagings;
    }

    /// Call when a part is staged or inherited. An atomic one is staged only once.
    void staged(LivePart part) {
        if (part.header.isAtomic()) {
            Staging staging = new Staging(part, ++stagings);
            staging.earlier = latest;
            if (latest == null) {
                earliest = staging;
            } else {
                latest.later = staging;
            }
            latest = staging;
            part.staging = staging;
        }
    }

    void finished(LivePart part) {
        if (part.staging instanceof Staging staging) {
            part.staging = null;
            if (staging.later == null) {
                latest = staging.earlier;
            } else {
                staging.later.earlier = staging.earlier;
            }
            if (staging.earlier == null) {
                earliest = staging.later;
            } else {
                staging.earlier.later = staging.later;
            }
            if (staging.whenFinal != null) {
                staging.whenFinal.run();
            }
        }
    }

    /// The latest write of this key that was staged by that moment, and still is.
    @Nullable
    LockRequest writeOf(KeyLock lock, long moment) {
        if (latest != null && lock.isHeldAgainst(LockMode.CHECK)) {
            for (LockRequest holder = lock.firstHolder(); holder != null; holder = holder.next) {
                if (holder.part.staging instanceof Staging staging && staging.number <= moment) {
                    return holder;
                }
            }
        }
        return null;
    }

    /// The same, for any of these keys.
    @Nullable
    LockRequest writeOf(KeyLock[] locks, long moment) {
        for (int i = 0; latest != null && i < locks.length; i++) {
            if (writeOf(locks[i], moment) instanceof LockRequest write) {
                return write;
            }
        }
        return null;
    }

    /// The same, for any key in a range.
    @Nullable
    LockRequest writeIn(Predicate<Bytes> range, long moment) {
        for (Staging staging = latest; staging != null; staging = staging.earlier) {
            if (staging.number <= moment) {
                for (LockRequest write : staging.part.lockRequests) {
                    if (write.touch.writes() && range.test(write.lock.key)) {
                        return write;
                    }
                }
            }
        }
        return null;
    }

    /// Tells the coordinator of a new part that cannot be staged which atomic part has long been in its way, if any.
    void explainWait(LivePart waiter, long nowNanos) {
        if (latest == null
                || waiter.asker == null
                || (waiter.blockedOnce && nowNanos - waiter.explainedNanos < EXPLAIN_NANOS)) {
            return;
        }
        waiter.explainedNanos = nowNanos;
        for (LockRequest wanted : waiter.lockRequests) {
            if (holderInTheWayOf(wanted) instanceof LockRequest holder && explain(holder) instanceof LockedKey lock) {
                context.reply(waiter.asker, new ToLedger.LockedOut(waiter.ticket, lock));
                return;
            }
        }
    }

    /// Whether nothing bounds its wait, because a stuck atomic part is in its way.
    boolean blocksIndefinitely(LivePart waiter, long nowNanos) {
        if (isStuck(earliest, nowNanos)) {
            for (LockRequest wanted : waiter.lockRequests) {
                if (holderInTheWayOf(wanted) instanceof LockRequest holder && isStuck(holder.part.staging, nowNanos)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isStuck(@Nullable Staging staging, long nowNanos) {
        return staging != null && nowNanos - staging.sinceNanos >= STUCK_NANOS;
    }

    private static @Nullable LockRequest holderInTheWayOf(LockRequest wanted) {
        return wanted.failedAdd().isFailedAdd() || wanted.isBlockedByHolders() ? earliestHolder(wanted.lock) : null;
    }

    private static @Nullable LockRequest earliestHolder(KeyLock lock) {
        LockRequest earliest = null;
        for (LockRequest holder = lock.firstHolder(); holder != null; holder = holder.next) {
            earliest = holder.part.staging != null ? holder : earliest;
        }
        return earliest;
    }

    /// Null unless the holder is atomic, and has been staged for long. Its coordinator is then asked why.
    @Nullable
    LockedKey explain(LockRequest holder) {
        LivePart part = holder.part;
        long now = context.nanoTime();
        if (!(part.staging instanceof Staging staging) || now - staging.sinceNanos < EXPLAIN_NANOS) {
            return null;
        }
        if (now - staging.askedNanos >= EXPLAIN_NANOS) {
            reportOverdue(part, now);
        }
        boolean isSilent = staging.unanswered && now - staging.unansweredSinceNanos >= SILENT_NANOS;
        int group = isSilent ? part.ticket.shard() : staging.awaitedGroup;
        return new LockedKey(context.group(), InternalKeys.shown(holder.lock.key), part.header.id(), group);
    }

    /// Null unless one has been staged for long.
    @Nullable
    OldestLock oldest() {
        Staging oldest = null;
        for (Staging staging = latest; staging != null; staging = staging.earlier) {
            oldest = staging.part.lockRequests.length > 0 ? staging : oldest;
        }
        return oldest != null && explain(oldest.part.lockRequests[0]) instanceof LockedKey lock
                ? new OldestLock(lock, context.nanoTime() - oldest.sinceNanos)
                : null;
    }

    /// Its own, or the first living one if that has been given up.
    int shardToAsk(LivePart part) {
        return context.isGivenUp(part.ticket.shard())
                ? IntStream.iterate(1, group -> group + 1)
                        .filter(group -> !context.isGivenUp(group))
                        .findFirst()
                        .orElseThrow()
                : part.ticket.shard();
    }

    /// Asks the ledger about a part of either kind.
    void reportOverdue(LivePart part, long nowNanos) {
        context.send(shardToAsk(part), new ToLedger.Overdue(part.ticket, context.group(), part.header));
        if (part.staging instanceof Staging staging) {
            staging.askedNanos = nowNanos;
            staging.unansweredSinceNanos = staging.unanswered ? staging.unansweredSinceNanos : nowNanos;
            staging.unanswered = true;
        }
    }
}
