package io.landfall.ycsb;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/// Splits a table into collections by ranges of keys, since a collection has one leader and scans need the keys' order.
/// YCSB's keys are "user" and a hash in decimal, so the ranges divide the first four digits evenly.
final class Ranges {
    /// Each range's suffix, by its first key.
    private final NavigableMap<String, String> suffixes = new TreeMap<>();

    Ranges(int count) {
        if (count < 1 || count > 1_000) {
            throw new IllegalArgumentException("landfall.collections must be from 1 to 1,000");
        }
        for (int nth = 0; nth < count; nth++) {
            // A hash is a long, so few begin with more than 9223.
            suffixes.put(nth == 0 ? "" : "user" + (1_000 + nth * 8_223 / count), "-" + nth);
        }
    }

    String collectionOf(String table, String key) {
        return table + suffixes.floorEntry(key).getValue();
    }

    /// The collection of this key, and those of all later keys in order.
    List<String> from(String table, String key) {
        return suffixes.tailMap(suffixes.floorKey(key), true).values().stream()
                .map(suffix -> table + suffix)
                .toList();
    }
}
