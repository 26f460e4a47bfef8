package io.landfall.bench.traffic;

import java.util.HexFormat;
import java.util.SplittableRandom;

/// The times and IDs of bookings that arrive independently of one another.
public final class Arrivals {
    final SplittableRandom random;
    private final double rate;
    private double at;

    public Arrivals(double rate, long seed) {
        this.rate = rate;
        this.random = new SplittableRandom(seed);
    }

    double nextTime() {
        at += random.nextExponential() / rate;
        return at;
    }

    String nextId() {
        return HexFormat.of().toHexDigits(random.nextLong()) + HexFormat.of().toHexDigits(random.nextLong());
    }
}
