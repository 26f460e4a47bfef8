package io.landfall.core.runtime;

import java.util.HashMap;
import java.util.Map;

/// Nobody can verify how slow a function is. So a tenant that has kept keys for long, and then brought no part,
/// gets only usual turns for twice that time. A new connection must not earn it another.
public final class LongLeases {
    /// A shorter waste may be no more than a pause of the client's process.
    private static final int LONG_IN_USUAL_TURNS = 5;

    private final GroupContext context;
    private final long usualNanos;
    private Map<Integer, Long> withheldUntilNanos = Map.of();

    public LongLeases(GroupContext context) {
        this.context = context;
        usualNanos = context.settings().turn().toNanos();
    }

    public long grant(int client, long askedNanos) {
        boolean isWithheld = askedNanos > usualNanos
                && withheldUntilNanos.get(context.tenantOf(client)) instanceof Long until
                && context.nanoTime() - until < 0;
        return isWithheld ? usualNanos : askedNanos;
    }

    /// A pass ends without a submit.
    public void wasted(int client, long beganNanos) {
        long heldNanos = context.nanoTime() - beganNanos;
        if (heldNanos > LONG_IN_USUAL_TURNS * usualNanos) {
            withheldUntilNanos = withheldUntilNanos.isEmpty() ? new HashMap<>() : withheldUntilNanos;
            withheldUntilNanos.put(context.tenantOf(client), context.nanoTime() + 2 * heldNanos);
        }
    }

    public void expire() {
        if (!withheldUntilNanos.isEmpty()) {
            withheldUntilNanos.values().removeIf(until -> context.nanoTime() - until >= 0);
        }
    }
}
