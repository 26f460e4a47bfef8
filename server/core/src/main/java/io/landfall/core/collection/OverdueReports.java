package io.landfall.core.collection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.Resends;
import java.util.HashMap;
import java.util.Map;

/// Only the ledger can tell a part that its transaction is over, so one that hears nothing asks. While a shard is
/// merely behind, only a few of its parts do: see [Resends].
final class OverdueReports {
    private static final long OVERDUE_NANOS = SECONDS.toNanos(1);
    private static final long CHECK_NANOS = MILLISECONDS.toNanos(100);
    private static final int LONGEST_IN_USUAL_WAITS = 4;

    private final GroupContext context;
    private final PartTable parts;

    /// By shard, and only for those that have had an overdue part since the collection was last idle.
    private final Map<Integer, Resends> resends = new HashMap<>();

    private long nextCheckNanos;

    OverdueReports(GroupContext context, PartTable parts) {
        this.context = context;
        this.parts = parts;
        nextCheckNanos = context.nanoTime();
    }

    /// Its coordinator has got as far as this part, so those that have waited for longer are in no queue. Nor are
    /// they if a report has found an orphan.
    void heardOf(LivePart part, boolean discarded) {
        if (!resends.isEmpty()
                && (discarded || !part.reportedOverdue)
                && resends.get(part.ticket.shard()) instanceof Resends ofShard) {
            ofShard.answered(part.lastContactNanos);
        }
    }

    void sendIfDue() {
        long now = context.nanoTime();
        if (now - nextCheckNanos < 0) {
            return;
        }
        nextCheckNanos = now + CHECK_NANOS;
        long usualNanos = context.patienceNanos(OVERDUE_NANOS);
        for (LivePart part : parts.live()) {
            if (!part.isNew()
                    && !part.isFused
                    && now - part.lastContactNanos >= usualNanos
                    && resends.computeIfAbsent(part.ticket.shard(), _ -> new Resends(LONGEST_IN_USUAL_WAITS, now))
                            .takeIfDue(part.lastContactNanos, usualNanos, now)) {
                part.lastContactNanos = now;
                part.reportedOverdue = true;
                // The doubt makes the next report try another member. This one goes to the best guess.
                parts.atomics().reportOverdue(part, now);
                context.doubt(parts.atomics().shardToAsk(part));
            }
        }
    }

    /// Call only when no part is open.
    void shrink() {
        resends.clear();
    }
}
