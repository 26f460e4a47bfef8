package io.landfall.bench.traffic;

import java.util.HexFormat;
import java.util.SplittableRandom;

/// The times and IDs of bookings that arrive independently of one another.
public final class Arrivals {
    final SplittableRandom random;
    private final double rate;
    private final double rampSeconds;
    private double at;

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
        return at < rampSeconds / 2 ? Math.sqrt(2 * at * rampSeconds) : at + rampSeconds / 2;
    }

    String nextId() {
        return HexFormat.of().toHexDigits(random.nextLong()) + HexFormat.of().toHexDigits(random.nextLong());
    }
}
