package io.landfall.core.collection;

import io.landfall.core.runtime.HashChains;
import io.landfall.core.wire.Bytes;
import java.util.Comparator;

/// Something in a collection's queue. The oldest transaction goes first.
abstract sealed class LockWaiter extends HashChains.Item permits LivePart, Turn {
    /// One order for all collections, so that waiting only for older transactions cannot deadlock.
    static final Comparator<LockWaiter> OLDEST_FIRST = (a, b) ->
            a.sinceMicros != b.sinceMicros ? Long.compare(a.sinceMicros, b.sinceMicros) : a.name.compareTo(b.name);

    final Bytes name;
    final long sinceMicros;
    /// Whether it still wants to be admitted. Clearing this takes it out of the queue.
    boolean waiting;
    /// Whether the queue's list holds it.
    boolean listed;
    boolean blockedOnce;
    long waitingSinceNanos;

    /// The pass of [LockManager] that first considered it, or 0.
    long firstPass;

    LockWaiter(Bytes name, long sinceMicros) {
        this.name = name;
        this.sinceMicros = sinceMicros;
    }

    /// How many keys a pass looks at for it.
    abstract int keys();

    boolean isOlderThan(LockWaiter other) {
        return OLDEST_FIRST.compare(this, other) < 0;
    }
}
