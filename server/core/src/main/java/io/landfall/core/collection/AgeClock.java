package io.landfall.core.collection;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.landfall.core.model.Retention;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.ProposalBatcher;

/// A leader's part in [RevisionAges]: it logs how much time has passed since its last such entry was applied.
///
/// It logs the lesser of what its own monotonic clock and the agreed wall time say, so neither can hurry it alone.
final class AgeClock {
    private final GroupContext context;
    private final ProposalBatcher proposals;
    private final CollectionReplica replica;
    private long sinceNanos;
    private long sinceWallMillis = Long.MAX_VALUE;
    private boolean logging;

    AgeClock(GroupContext context, ProposalBatcher proposals, CollectionReplica replica) {
        this.context = context;
        this.proposals = proposals;
        this.replica = replica;
        sinceNanos = context.nanoTime();
    }

    void tick(long keptMillis, long wallMillis) {
        sinceWallMillis = Math.min(sinceWallMillis, wallMillis);
        RevisionAges ages = replica.ages();
        if (keptMillis == Retention.FOR_EVER || logging || replica.revision() == ages.prunedThrough()) {
            return;
        }
        long passed = Math.min(NANOSECONDS.toMillis(context.nanoTime() - sinceNanos), wallMillis - sinceWallMillis);
        if (passed >= Retention.stepMillis(keptMillis) || !ages.hasBegun()) {
            logging = true;
            sinceWallMillis = wallMillis;
            proposals
                    .decide()
                    .choice(CollectionReplica.Decision.AGE)
                    .number(passed)
                    .number(keptMillis);
            proposals.hold(() -> {
                logging = false;
                sinceNanos = context.nanoTime();
            });
        }
    }
}
