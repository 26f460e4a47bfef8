package io.landfall.checker.facts;

import java.util.function.IntPredicate;

final class Search {
    private Search() {}

    /// How many of the indexes below `size` pass a test that is true up to some index and false from there on.
    static int countWhile(int size, IntPredicate test) {
        int low = 0;
        int high = size;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (test.test(middle)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
