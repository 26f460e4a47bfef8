package io.landfall.bench.traffic;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/// Draws k from 0 to n - 1 with weight 1 / (k + 1) ^ skew.
final class Zipf {
    private final double[] totals;

    Zipf(int n, double skew) {
        totals = new double[n];
        double total = 0;
        for (int k = 0; k < n; k++) {
            total += Math.pow(k + 1, -skew);
            totals[k] = total;
        }
    }

    int draw(RandomGenerator random) {
        int found = Arrays.binarySearch(totals, random.nextDouble() * totals[totals.length - 1]);
        return found >= 0 ? found : -found - 1;
    }
}
