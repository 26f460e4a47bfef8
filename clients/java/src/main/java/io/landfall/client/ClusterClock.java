package io.landfall.client;

import io.landfall.api.Call;
import io.landfall.api.ClockBounds;
import io.landfall.client.Exchange.Until;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Dates transactions by the time that the nodes agree on. The oldest gets a key first, so a process that went by a
 * clock that is behind would starve the others, and one whose clock is ahead would starve itself.
 */
final class ClusterClock {
    private static final long REFRESH_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long TRUSTED_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** @param byPing whether a node has borne it out. If not, nodes date the transaction themselves */
    record Time(long micros, boolean byPing) {}

    private final Cluster cluster;
    private final AtomicLong refreshedNanos = new AtomicLong(System.nanoTime());
    private volatile long heardNanos = System.nanoTime() - TRUSTED_NANOS;
    private volatile @Nullable ClockBounds bounds;

    ClusterClock(Cluster cluster) {
        this.cluster = cluster;
    }

    /** The present time, which may first have to be asked for. It never fails. */
    @SuppressWarnings("FutureReturnValueIgnored")
    CompletableFuture<Time> now(long deadline) {
        long now = System.nanoTime();
        if (now - heardNanos >= TRUSTED_NANOS) {
            return ping(deadline).handle((refused, error) -> at(now));
        }
        long refreshed = refreshedNanos.get();
        if (now - refreshed >= REFRESH_NANOS && refreshedNanos.compareAndSet(refreshed, now)) {
            ping(now + REFRESH_NANOS);
        }
        return CompletableFuture.completedFuture(at(now));
    }

    /** Takes in the answer to a ping, whose time is 0 if the node has yet to compare its own clock with others. */
    synchronized void hear(long wallMicros, long askedNanos) {
        long now = System.nanoTime();
        if (wallMicros > 0) {
            ClockBounds known = bounds;
            ClockBounds reading = ClockBounds.of(wallMicros, askedNanos, now);
            bounds = known == null ? reading : known.and(reading, now);
            heardNanos = now;
        }
    }

    private CompletableFuture<?> ping(long deadline) {
        return cluster.call(Call.newBuilder(), deadline, Until.ANSWERED);
    }

    private Time at(long thenNanos) {
        ClockBounds known = bounds;
        Instant wall = Instant.now();
        long own = wall.getEpochSecond() * 1_000_000 + wall.getNano() / 1_000;
        long now = System.nanoTime();
        long micros = (known == null ? own : known.correct(own, now)) - (now - thenNanos) / 1_000;
        return new Time(Math.max(1, micros), known != null);
    }
}
