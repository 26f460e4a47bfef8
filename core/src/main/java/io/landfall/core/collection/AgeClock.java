package io.landfall.core.collection;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.landfall.core.group.Host;
import io.landfall.core.group.Rounds;
import io.landfall.core.model.Retention;

/// A leader's part in [Ages]: it logs how much time has passed since its last such entry was applied.
///
/// It logs the lesser of what its own monotonic clock and the agreed wall time say, so neither can hurry it alone.
final class AgeClock {
    private final Host host;
    private final Rounds rounds;
    private final CollectionReplica replica;
    private long sinceNanos;
    private long sinceWallMillis = Long.MAX_VALUE;
    private boolean logging;

    AgeClock(Host host, Rounds rounds, CollectionReplica replica) {
        this.host = host;
        this.rounds = rounds;
        this.replica = replica;
        sinceNanos = host.nanoTime();
    }

    void tick(long keptMillis, long wallMillis) {
        sinceWallMillis = Math.min(sinceWallMillis, wallMillis);
        Ages ages = replica.ages();
        if (keptMillis == Retention.FOR_EVER || logging || replica.revision() == ages.prunedThrough()) {
            return;
        }
        long passed = Math.min(NANOSECONDS.toMillis(host.nanoTime() - sinceNanos), wallMillis - sinceWallMillis);
        if (passed >= Retention.stepMillis(keptMillis) || !ages.hasBegun()) {
            logging = true;
            sinceWallMillis = wallMillis;
            rounds.decide()
                    .choice(CollectionReplica.Decision.AGE)
                    .number(passed)
                    .number(keptMillis);
            rounds.hold(() -> {
                logging = false;
                sinceNanos = host.nanoTime();
            });
        }
    }
}
