package io.landfall.server.calls;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.landfall.core.runtime.LongPolls;

/// The time that a call may spend waiting for news. Leaders are asked to wait a little at a time, until it is used up.
final class LongPollBudget {
    private final GatewayCall exchange;
    private final long endNanos;

    /// Leaves a quarter of the call's time for the last answer.
    LongPollBudget(GatewayCall exchange, int askedMillis) {
        this.exchange = exchange;
        long mostNanos = (exchange.deadlineNanos - exchange.startNanos) * 3 / 4;
        endNanos = exchange.startNanos + Math.min(MILLISECONDS.toNanos(askedMillis), mostNanos);
        if (askedMillis > 0) {
            exchange.parks();
        }
    }

    /// How long to ask a leader to wait. 0 once it is over.
    int nextMillis() {
        long leftMillis =
                NANOSECONDS.toMillis(endNanos - exchange.gateway.loop().nanoTime());
        return Math.clamp(leftMillis, 0, LongPolls.LONGEST_WAIT_MILLIS);
    }
}
