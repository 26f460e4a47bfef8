package io.landfall.bench.audit;

import static io.landfall.bench.traffic.Values.hash;

import io.landfall.api.Entry;

/// What a key holds.
///
/// @param value its integer, or one of two marks that no counter will come near
/// @param digest of its revision, transaction and value; 0 if it was last written before the run
record Stored(long value, long digest) {
    static final long ABSENT = 0x8a5c_d789_635d_2dffL;
    static final long NOT_AN_INTEGER = ABSENT + 1;

    static Stored of(Entry entry) {
        long content = hash(entry.getInt(), entry.getBytes().hashCode());
        return new Stored(valueOf(entry), hash(hash(entry.getRevision(), hash(entry.getTransaction())), content));
    }

    static long valueOf(Entry entry) {
        return switch (entry.getValueCase()) {
            case INT -> entry.getInt();
            case TEXT, BYTES -> NOT_AN_INTEGER;
            case VALUE_NOT_SET -> ABSENT;
        };
    }

    boolean exists() {
        return value != ABSENT;
    }

    long asCounter() {
        return exists() ? value : 0;
    }
}
