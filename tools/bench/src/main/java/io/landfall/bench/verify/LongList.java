package io.landfall.bench.verify;

import java.util.ArrayList;
import java.util.List;

/// Longs in chunks, so that growing copies nothing and the garbage collector has nothing to trace. Unset ones are 0.
final class LongList {
    private static final int CHUNK = 512;

    private final List<long[]> chunks = new ArrayList<>();
    private long size;

    long get(long index) {
        return index < size ? chunks.get((int) (index / CHUNK))[(int) (index % CHUNK)] : 0;
    }

    void set(long index, long value) {
        while (chunks.size() <= index / CHUNK) {
            chunks.add(new long[CHUNK]);
        }
        chunks.get((int) (index / CHUNK))[(int) (index % CHUNK)] = value;
        size = Math.max(size, index + 1);
    }

    void add(long value) {
        set(size, value);
    }

    long size() {
        return size;
    }
}
