package io.landfall.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.landfall.core.group.Watchers;

/// The time that a call may spend waiting for news. Leaders are asked to wait a little at a time, until it is used up.
final class Wait {
    private final Exchange exchange;
    private final long endNanos;

    /// Leaves a quarter of the call's time for the last answer.
    Wait(Exchange exchange, int askedMillis) {
        this.exchange = exchange;
        long mostNanos = (exchange.deadlineNanos - exchange.startNanos) * 3 / 4;
        endNanos = exchange.startNanos + Math.min(MILLISECONDS.toNanos(askedMillis), mostNanos);
    }

    /// How long to ask a leader to wait. 0 once it is over.
    int nextMillis() {
        long leftMillis =
                NANOSECONDS.toMillis(endNanos - exchange.gateway.loop().nanoTime());
        return Math.clamp(leftMillis, 0, Watchers.LONGEST_WAIT_MILLIS);
    }
}
