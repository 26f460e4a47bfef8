package io.landfall.bench.verify;

import io.landfall.bench.traffic.Values;
import java.util.Arrays;
import org.agrona.collections.Long2LongHashMap;

/// A number for each of millions of names. Split into many tables, so that none takes long to grow or to lock.
final class Names {
    private final Long2LongHashMap[] tables = new Long2LongHashMap[1024];

    Names() {
        Arrays.setAll(tables, _ -> new Long2LongHashMap(0));
    }

    /// Returns the earlier number, or 0 if there was none.
    long putIfAbsent(String name, long nonZero) {
        long hash = Values.hash(name);
        Long2LongHashMap table = tables[(int) (hash >>> 54)];
        synchronized (table) {
            return table.putIfAbsent(hash, nonZero);
        }
    }
}
