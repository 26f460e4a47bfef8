package io.landfall.server.process;

import java.util.concurrent.atomic.AtomicLong;

/// How often this process has found damage or restarted itself. It heals, so no answer would show that.
final class MishapCount {
    /// The system property that carries the count over a [Restart].
    static final String PROPERTY = "landfall.mishaps";

    private static final AtomicLong COUNT = new AtomicLong(Long.getLong(PROPERTY, 0));

    private MishapCount() {}

    static void increment() {
        COUNT.incrementAndGet();
    }

    static long get() {
        return COUNT.get();
    }
}
