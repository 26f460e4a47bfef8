package io.landfall.core.collection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Retention;
import io.landfall.core.runtime.AgeClock;
import io.landfall.core.runtime.CutStalls;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.ProposalBatcher;
import io.landfall.core.wire.ClusterVersion;

/// Has a collection's changes age, for its leader.
///
/// The feeds stop ageing while no cut is taken, and count on the cluster's retention of changes for that. So a
/// collection that keeps its changes for less, by its own retention or after its drop, must stop as they do.
final class ChangeAgeing {
    private static final int FIRST_SHARD = 1;
    private static final int QUESTIONS_IN_A_GRACE = 6;

    private final GroupContext context;
    private final CollectionReplica replica;
    private final AgeClock clock;
    private final CutStalls stalls;
    private long askedNanos;
    private long answeredNanos;

    ChangeAgeing(GroupContext context, ProposalBatcher proposals, CollectionReplica replica) {
        this.context = context;
        this.replica = replica;
        clock = new AgeClock(context, proposals, replica.ages(), replica::revision, this::decision);
        stalls = new CutStalls(context, clock);
        askedNanos = context.nanoTime();
        answeredNanos = askedNanos;
    }

    private CollectionReplica.Decision decision() {
        return context.clusterVersion() >= ClusterVersion.AGEING_BEHIND_FEEDS
                ? CollectionReplica.Decision.AGE_BEHIND_FEEDS
                : CollectionReplica.Decision.AGE;
    }

    void tick(Retention own, long wallMillis) {
        Retention cluster = context.clusterRetention();
        boolean keepsLess = own.longestFeedMillis() < cluster.longestFeedMillis();
        if (keepsLess
                && cluster.feedMillis() != Retention.NO_FEED
                && replica.revision() > replica.ages().prunedThrough()) {
            askIfDue(cluster);
            stalls.leaveOut(cluster);
        } else {
            stalls.reset();
            answeredNanos = context.nanoTime();
        }
        clock.tick(own.changesMillis(), wallMillis);
    }

    private void askIfDue(Retention cluster) {
        long now = context.nanoTime();
        if (now - askedNanos >= MILLISECONDS.toNanos(CutStalls.graceMillis(cluster)) / QUESTIONS_IN_A_GRACE) {
            if (askedNanos - answeredNanos > 0) {
                context.doubt(FIRST_SHARD);
            }
            askedNanos = now;
            context.send(FIRST_SHARD, new ToLedger.CountCuts());
        }
    }

    void onCutsKept(long number) {
        stalls.heardOf(number, answeredNanos);
        answeredNanos = context.nanoTime();
    }
}
