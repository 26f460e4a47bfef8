package io.landfall.storage;

import static io.landfall.storage.DiskShare.STEPS_PER_SECOND;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.rocksdb.RateLimiter;

/// Holds flushes and compactions to a rate that follows what the store is given.
///
/// At the disk's full speed they delay the Raft log's fsync, and took p99 from 45 ms to over 100. But any fixed limit
/// is too low for some load, and RocksDB then stalls writes while the disk is idle. So the limit is twice the
/// incoming rate, for flushes, and that rate once more for each running compaction. Of that they get their [DiskShare].
final class BackgroundRate implements Runnable {
    static final long LEAST_BYTES_PER_SECOND = 96 << 20;

    /// The incoming rate is averaged over about two seconds, which is how often followers save.
    private static final double NEWEST_WEIGHT = 1 / (2.0 * STEPS_PER_SECOND);

    /// Each of the six background jobs asks for at most one refill at a time.
    private static final int WAKING_FACTOR = 16;

    private final Database database;
    private final RateLimiter limiter;
    private final LimiterWaker waker;
    private final LongAdder written = new LongAdder();
    private final DiskShare diskShare = new DiskShare();

    BackgroundRate(Database database, RateLimiter limiter) {
        this.database = database;
        this.limiter = limiter;
        waker = new LimiterWaker(database, limiter);
    }

    void count(long bytes) {
        written.add(bytes);
    }

    DiskShare diskShare() {
        return diskShare;
    }

    @Override
    public void run() {
        try {
            for (double average = 0; ; ) {
                Thread.sleep(Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND));
                average += (written.sumThenReset() * STEPS_PER_SECOND - average) * NEWEST_WEIGHT;
                long incoming = (long) average;
                long compactions = database.call(rocks -> rocks.getLongProperty("rocksdb.num-running-compactions"));
                long whole = Math.max(LEAST_BYTES_PER_SECOND, incoming * (2 + compactions));
                double share = diskShare.step();
                long rate = share < 1 && hasRoomToWait() ? (long) (whole * share) : whole;
                boolean waking = waker.isNeeded();
                database.run(_ -> limiter.setBytesPerSecond(waking ? WAKING_FACTOR * whole : rate));
                if (waking) {
                    waker.wake();
                }
            }
        } catch (InterruptedException | StoreFailure _) {
            // The store is closing, or has already reported the failure.
        }
    }

    /// With much more unflushed, RocksDB would stop taking writes.
    private boolean hasRoomToWait() {
        return database.call(rocks -> rocks.getAggregatedLongProperty("rocksdb.cur-size-all-mem-tables"))
                < RocksOptions.ALL_BUFFERS_BYTES * 5 / 4;
    }
}
