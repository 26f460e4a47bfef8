package io.landfall.bench.traffic;

/// One operation of a booking, as docs/reference/trace-format.md defines it. A bound that is not given is the extreme
/// of `long`.
///
/// @param keyHash taken while the key is in the cache of the core that made it
public record Op(Kind kind, String key, long keyHash, int bytes, long delta, long min, long max) {
    public enum Kind {
        PUT,
        INSERT,
        DELETE,
        ADD,
        RMW,
        CHECK
    }

    Op(Kind kind, String key, int bytes, long delta, long min, long max) {
        this(kind, key, Values.hash(key), bytes, delta, min, max);
    }

    public static Op insert(String key, int bytes) {
        return new Op(Kind.INSERT, key, bytes, 0, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    public static Op put(String key, int bytes) {
        return new Op(Kind.PUT, key, bytes, 0, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    public static Op delete(String key) {
        return new Op(Kind.DELETE, key, 0, 0, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    public static Op check(String key) {
        return new Op(Kind.CHECK, key, 0, 0, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    /// An `ADD` or `RMW` without bounds.
    public static Op count(Kind kind, String key, long delta) {
        return new Op(kind, key, 0, delta, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    /// An `ADD` or `RMW` that takes from a stock, which must not go below 0.
    public static Op take(Kind kind, String key, long quantity) {
        return new Op(kind, key, 0, -quantity, 0, Long.MAX_VALUE);
    }

    public boolean reads() {
        return kind == Kind.RMW || kind == Kind.CHECK;
    }

    public boolean writes() {
        return kind != Kind.CHECK;
    }

    public boolean isBounded() {
        return min != Long.MIN_VALUE || max != Long.MAX_VALUE;
    }

    /// The least value that the delta may be added to.
    public long leastBefore() {
        return minusDelta(min);
    }

    /// The greatest value that the delta may be added to.
    public long greatestBefore() {
        return minusDelta(max);
    }

    private long minusDelta(long bound) {
        long difference = bound - delta;
        boolean overflowed = ((bound ^ delta) & (bound ^ difference)) < 0;
        return !overflowed ? difference : bound < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
}
