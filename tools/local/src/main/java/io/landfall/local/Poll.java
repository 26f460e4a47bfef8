package io.landfall.local;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/// Waits for something that gives no signal.
public final class Poll {
    private static final long MAX_PAUSE_MILLIS = 100;

    private Poll() {}

    /// Whether the condition came true within the limit.
    public static boolean until(Duration limit, BooleanSupplier condition) {
        long start = System.nanoTime();
        for (long pause = 5; !condition.getAsBoolean(); pause = Math.min(pause * 2, MAX_PAUSE_MILLIS)) {
            if (Duration.ofNanos(System.nanoTime() - start).compareTo(limit) > 0) {
                return false;
            }
            try {
                Thread.sleep(pause);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new ClusterException("interrupted");
            }
        }
        return true;
    }
}
