package io.landfall.core.runtime;

import java.util.function.LongSupplier;

/// Spaces the rounds that nothing urgent waits for, since an entry costs its five members far more than a decision in
/// it does. The first round after a pause starts at once, and so does any that is requested. It bears only on time.
public final class RoundPacer {
    private final GroupContext context;
    private final ProposalBatcher proposals;
    private final LongSupplier paceNanos;
    private final Runnable onTimer = this::onTimer;
    private long startedNanos;

    /// Whether something has been decided or held quietly since the last round started.
    private boolean isOwed;

    /// @param paceNanos how long after the start of a round one that is owed may start
    public RoundPacer(GroupContext context, ProposalBatcher proposals, LongSupplier paceNanos) {
        this.context = context;
        this.proposals = proposals;
        this.paceNanos = paceNanos;
        startedNanos = context.nanoTime();
    }

    /// Call after deciding or holding something quietly.
    public void oweRound() {
        if (!isOwed) {
            isOwed = true;
            long pace = paceNanos.getAsLong();
            long earlyNanos = pace == 0 ? 0 : startedNanos + pace - context.nanoTime();
            if (earlyNanos > 0) {
                context.schedule(earlyNanos, onTimer);
            } else {
                proposals.request();
            }
        }
    }

    /// Call at the end of [LeaderRole#beforeRound]. Says whether the round was owed.
    public boolean roundStarts() {
        boolean wasOwed = isOwed;
        startedNanos = context.nanoTime();
        isOwed = false;
        return wasOwed;
    }

    private void onTimer() {
        if (isOwed) {
            proposals.request();
        }
    }
}
