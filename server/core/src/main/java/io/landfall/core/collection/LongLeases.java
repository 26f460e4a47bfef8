package io.landfall.core.collection;

import io.landfall.core.runtime.GroupContext;
import java.util.HashMap;
import java.util.Map;

/// Nobody can verify how slow a function is. So a client that has kept keys for long, and then brought no part,
/// gets only usual turns for twice that time.
final class LongLeases {
    /// A shorter waste may be no more than a pause of the client's process.
    private static final int LONG_IN_USUAL_TURNS = 5;

    private final GroupContext context;
    private final long usualNanos;
    private Map<Integer, Long> withheldUntilNanos = Map.of();

    LongLeases(GroupContext context) {
        this.context = context;
        usualNanos = context.settings().turn().toNanos();
    }

    long grant(int client, long askedNanos) {
        boolean isWithheld = askedNanos > usualNanos
                && withheldUntilNanos.get(client) instanceof Long until
                && context.nanoTime() - until < 0;
        return isWithheld ? usualNanos : askedNanos;
    }

    /// The turn has begun, and ends without a part.
    void wasted(Turn turn) {
        long heldNanos = context.nanoTime() - turn.firstBeganNanos;
        if (turn.hasPass() && heldNanos > LONG_IN_USUAL_TURNS * usualNanos) {
            withheldUntilNanos = withheldUntilNanos.isEmpty() ? new HashMap<>() : withheldUntilNanos;
            withheldUntilNanos.put(turn.client, context.nanoTime() + 2 * heldNanos);
        }
    }

    void expire() {
        if (!withheldUntilNanos.isEmpty()) {
            withheldUntilNanos.values().removeIf(until -> context.nanoTime() - until >= 0);
        }
    }
}
