package io.landfall.bench.traffic;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/// Draws k from 0 to n - 1 with weight 1 / (k + 1) ^ skew.
final class Zipf {
    private static final int SLICES = 1 << 12;

    private final double[] totals;

    /// The first k of each equal slice of the weight. A search of all the totals would miss the cache at each step.
    private final int[] firsts = new int[SLICES + 1];

    Zipf(int n, double skew) {
        totals = new double[n];
        double total = 0;
        for (int k = 0; k < n; k++) {
            total += Math.pow(k + 1, -skew);
            totals[k] = total;
        }
        Arrays.setAll(firsts, slice -> search(0, n, (double) slice / SLICES));
    }

    int draw(RandomGenerator random) {
        double share = random.nextDouble();
        int slice = (int) (share * SLICES);
        return search(firsts[slice], firsts[slice + 1], share);
    }

    private int search(int from, int to, double share) {
        int found = Arrays.binarySearch(totals, from, to, share * totals[totals.length - 1]);
        return found >= 0 ? found : -found - 1;
    }
}
