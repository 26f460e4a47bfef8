package io.landfall.core.collection;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.landfall.core.group.Host;
import io.landfall.core.group.Rounds;
import io.landfall.core.model.Retention;

/// A leader's part in [Ages]: it logs how much time has passed since its last such entry was applied.
final class AgeClock {
    private final Host host;
    private final Rounds rounds;
    private final CollectionReplica replica;
    private long sinceNanos;
    private boolean logging;

    AgeClock(Host host, Rounds rounds, CollectionReplica replica) {
        this.host = host;
        this.rounds = rounds;
        this.replica = replica;
        sinceNanos = host.nanoTime();
    }

    void tick(long keptMillis) {
        Ages ages = replica.ages();
        if (keptMillis == Retention.FOR_EVER || logging || replica.revision() == ages.prunedThrough()) {
            return;
        }
        long passed = NANOSECONDS.toMillis(host.nanoTime() - sinceNanos);
        if (passed >= Retention.stepMillis(keptMillis) || !ages.hasBegun()) {
            logging = true;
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
