package io.landfall.replication.health;

import java.util.Arrays;

/// The median of a measure over the last few periods, which one bad moment does not move.
public final class RecentMedian {
    /// A period has this many samples, which are a tick apart while there is traffic.
    public static final int SAMPLES_PER_PERIOD = 6;

    private static final int PERIODS = 7;

    private final double[] periods = new double[PERIODS];
    private int next;
    private double sum;
    private int samples;
    private double median;

    public void add(double sample) {
        sum += sample;
        samples++;
    }

    /// A period counts with the mean of its samples, or as 0 if it has none.
    public void endPeriod() {
        periods[next] = samples == 0 ? 0 : sum / samples;
        next = (next + 1) % PERIODS;
        sum = 0;
        samples = 0;
        double[] sorted = periods.clone();
        Arrays.sort(sorted);
        median = sorted[PERIODS / 2];
    }

    public double get() {
        return median;
    }
}
