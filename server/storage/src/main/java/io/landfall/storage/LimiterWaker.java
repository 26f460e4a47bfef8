package io.landfall.storage;

import org.rocksdb.Env;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksMemEnv;

/// Wakes the flushes and compactions that a step back of the wall clock has left asleep in the rate limiter.
///
/// One waiting writer sleeps until the limiter's next refill, as a time on the *wall* clock, and the others wait for
/// that one. Whether a refill is due is decided by the monotonic clock, so any new request refills and wakes them.
/// The Java binding's own `request` does nothing, so the request comes from a table that is written in memory.
final class LimiterWaker {
    private static final long LEAST_STEP_MILLIS = 100;

    /// A request that comes just after a refill is put to sleep with the others, and then the next must wake them.
    private static final int TRIES = 4;

    private final Database database;
    private final RateLimiter limiter;
    private long offsetMillis = offsetMillis();
    private int triesLeft;

    LimiterWaker(Database database, RateLimiter limiter) {
        this.database = database;
        this.limiter = limiter;
    }

    /// Call a few times a second. If it says yes, raise the rate so that one refill is enough for all who wait, and
    /// then call [#wake].
    boolean isNeeded() {
        long before = offsetMillis;
        offsetMillis = offsetMillis();
        triesLeft = before - offsetMillis >= LEAST_STEP_MILLIS ? TRIES : Math.max(0, triesLeft - 1);
        return triesLeft > 0;
    }

    void wake() {
        Thread.ofPlatform().daemon().name("store-wake").start(() -> {
            try {
                database.run(_ -> request());
            } catch (StoreFailure | IllegalStateException _) {
                // The store is closed, or has already reported the failure.
            }
        });
    }

    /// The second opening writes the table on this thread. A flush would queue behind the one that is asleep.
    private void request() throws RocksDBException {
        try (Env memory = new RocksMemEnv(Env.getDefault());
                Options options = new Options()) {
            options.setEnv(memory).setCreateIfMissing(true).setRateLimiter(limiter);
            options.setStatsDumpPeriodSec(0).setStatsPersistPeriodSec(0);
            try (RocksDB scratch = RocksDB.open(options, "/scratch")) {
                scratch.put(new byte[1], new byte[1]);
            }
            RocksDB.open(options, "/scratch").close();
        }
    }

    private static long offsetMillis() {
        return System.currentTimeMillis() - System.nanoTime() / 1_000_000;
    }
}
