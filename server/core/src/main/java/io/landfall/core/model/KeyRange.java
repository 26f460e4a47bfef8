package io.landfall.core.model;

import io.landfall.core.wire.Bytes;

/// The keys from `start` up to but not including `end`. It is empty unless `start` is below `end`.
public record KeyRange(Bytes start, Bytes end) {
    private static final Bytes AFTER_ALL_KEYS = new Bytes(new byte[] {InternalKeys.MARK});

    /// The keys that meet all three conditions. An empty one is no condition.
    public static KeyRange of(Bytes prefix, Bytes start, Bytes end) {
        Bytes afterPrefix = after(prefix);
        return new KeyRange(
                start.compareTo(prefix) > 0 ? start : prefix,
                end.isEmpty() || end.compareTo(afterPrefix) > 0 ? afterPrefix : end);
    }

    public boolean isEmpty() {
        return start.compareTo(end) >= 0;
    }

    public boolean contains(Bytes key) {
        return start.compareTo(key) <= 0 && key.compareTo(end) < 0;
    }

    private static Bytes after(Bytes prefix) {
        if (prefix.isEmpty()) {
            return AFTER_ALL_KEYS;
        }
        byte[] next = prefix.array().clone();
        next[next.length - 1]++;
        return new Bytes(next);
    }
}
