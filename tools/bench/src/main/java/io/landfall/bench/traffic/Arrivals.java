package io.landfall.bench.traffic;

import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.UUID;

/// The times and IDs of bookings that arrive independently of one another.
public final class Arrivals {
    final SplittableRandom random;
    private final double rate;
    private final double rampSeconds;
    private double surgeFactor = 1;
    private double surgeFrom;
    private double surgeSeconds;
    private double at;
    private boolean timedIds;
    private double lastSeconds;
    private long firstIdMillis;

    public Arrivals(double rate, long seed) {
        this(rate, 0, seed);
    }

    /// The rate rises evenly from nothing during the first `rampSeconds`.
    public Arrivals(double rate, double rampSeconds, long seed) {
        this.rate = rate;
        this.rampSeconds = rampSeconds;
        this.random = new SplittableRandom(seed);
    }

    double nextTime() {
        at += random.nextExponential() / rate;
        double time = at < rampSeconds / 2 ? Math.sqrt(2 * at * rampSeconds) : at + rampSeconds / 2;
        double squeezed = Math.clamp(time - surgeFrom, 0, surgeFactor * surgeSeconds);
        lastSeconds = time - squeezed + squeezed / surgeFactor;
        return lastSeconds;
    }

    /// Multiplies the rate for some seconds.
    public Arrivals withSurge(double factor, double from, double seconds) {
        surgeFactor = factor;
        surgeFrom = from;
        surgeSeconds = seconds;
        return this;
    }

    /// Makes the IDs UUIDv7s of the present, which a retention can prune.
    public Arrivals withTimedIds(boolean timed) {
        timedIds = timed;
        return this;
    }

    String nextId() {
        if (timedIds) {
            // Bookings are drawn ahead, at a low rate by so long that a short retention would refuse them all.
            long now = System.currentTimeMillis();
            firstIdMillis = firstIdMillis == 0 ? now : firstIdMillis;
            long due = Math.max(now, firstIdMillis + (long) (1_000 * lastSeconds));
            long time = (due << 16) | 0x7000 | random.nextInt(0x1000);
            return new UUID(time, Long.MIN_VALUE | (random.nextLong() >>> 2)).toString();
        }
        return HexFormat.of().toHexDigits(random.nextLong()) + HexFormat.of().toHexDigits(random.nextLong());
    }
}
