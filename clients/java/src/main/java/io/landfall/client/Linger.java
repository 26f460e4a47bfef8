package io.landfall.client;

import io.landfall.api.PacketBudget;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the least time between two messages of one link, in both directions. Use it on that link's loop.
 *
 * <p>It is a quarter of the time that calls have lately taken to reach the node and come back, so waiting for a message
 * adds about that share to the trip, wherever the node is. The trip grows when the network or the threads at either end
 * are busy, and the messages then grow with it. The rate of calls would be no guide: the same rate is cheap on one
 * machine, and dear between zones.
 *
 * <p>A process that calls many nodes would still send too many packets, so it may be longer: the gap that the process's
 * {@link PacketBudget} gives this link.
 */
final class Linger {
    /** A busy node takes up calls and gives answers about this often, so a longer wait would gain little. */
    static final long MOST_NANOS = 1_000_000;

    /** A timer is too coarse for a shorter wait. */
    private static final long LEAST_NANOS = 100_000;

    private static final int MESSAGES_PER_TRIP = 4;

    /** For all clients of this process, since they share its machine. */
    private static final PacketBudget OVER_THE_NETWORK = usualBudget(false);

    private static final PacketBudget OVER_LOOPBACK = usualBudget(true);

    private final @Nullable Duration fixed;
    private long gapNanos;
    private long nanos;
    private long tripNanos;
    private int trips;

    /** @param fixed the application's choice, if it made one */
    Linger(@Nullable Duration fixed) {
        this.fixed = fixed;
    }

    private static PacketBudget usualBudget(boolean overLoopback) {
        return new PacketBudget(PacketBudget.usualWritesPerSecond(overLoopback), System.nanoTime());
    }

    static PacketBudget.Share newShare(String address) {
        return (PacketBudget.isLoopback(address) ? OVER_LOOPBACK : OVER_THE_NETWORK).newShare();
    }

    /** A caller that waits for each answer has nothing to batch, so a gap would only slow it. */
    void sent(long nanosOfGap, int openCalls) {
        gapNanos = openCalls > 1 ? nanosOfGap : 0;
    }

    void observe(long nanosOfTrip) {
        tripNanos += nanosOfTrip;
        trips++;
    }

    /** Follows the trips since the last review. A link that had none has nothing to batch. */
    void review() {
        long share = trips == 0 ? 0 : tripNanos / trips / MESSAGES_PER_TRIP;
        nanos = share < LEAST_NANOS ? 0 : Math.min(share, MOST_NANOS);
        tripNanos = 0;
        trips = 0;
    }

    long nanos() {
        return fixed == null ? Math.max(nanos, gapNanos) : fixed.toNanos();
    }
}
