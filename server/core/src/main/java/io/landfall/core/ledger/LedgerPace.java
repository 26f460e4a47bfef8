package io.landfall.core.ledger;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.ProposalBatcher;
import io.landfall.core.runtime.RoundPacer;
import io.landfall.core.runtime.RunningMedian;

/// The pace of a shard's rounds.
///
/// A BEGIN must be durable by the time that its parts are staged, which takes a round too, and two trips besides. So
/// it may use half of that difference. A commit is answered before its row is logged.
/// See `journal/ledger-pace.md`.
final class LedgerPace {
    private static final long MOST_PACE_NANOS = MILLISECONDS.toNanos(10);

    /// No less than a coordinator first takes staging to be, so that there is no pace until both have been timed.
    private static final long UNTIMED_ROUND_NANOS = MILLISECONDS.toNanos(100);

    private final GroupContext context;
    private final ProposalBatcher proposals;
    private final RunningMedian usualRound = new RunningMedian(UNTIMED_ROUND_NANOS);
    private final RoundPacer pacer;
    private long paceNanos;

    LedgerPace(GroupContext context, ProposalBatcher proposals) {
        this.context = context;
        this.proposals = proposals;
        pacer = new RoundPacer(context, proposals, () -> paceNanos);
    }

    void stagingTakes(long usualNanos) {
        paceNanos = Math.clamp((usualNanos - usualRound.nanos()) / 2, 0, MOST_PACE_NANOS);
    }

    /// Call after deciding or holding something quietly.
    void oweRound() {
        pacer.oweRound();
    }

    void roundStarts() {
        if (pacer.roundStarts()) {
            long now = context.nanoTime();
            proposals.holdQuietly(() -> usualRound.record(context.nanoTime() - now));
        }
    }
}
