package io.landfall.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/// Rewrites whole column families, one at a time.
///
/// Invariant: no rewrite fills the disk. What it will write is only an estimate, so it is watched, and is given up
/// if the room runs out. That deletes what it has written.
final class GuardedRewrites {
    private static final long LOOK_NANOS = MILLISECONDS.toNanos(5);

    /// What a family had when its rewrite ran out of room.
    private record Failure(long roomBytes, long deadBytes) {}

    private final Database database;
    private final DiskRoom room;
    private final Map<ColumnFamilyHandle, Failure> failures = new HashMap<>();
    private volatile boolean isCancelled;

    GuardedRewrites(Database database) {
        this.database = database;
        room = database.room();
    }

    /// Ends the rewrite that is running, and any later one. Any thread may call.
    void cancel() {
        isCancelled = true;
    }

    /// False if it lacks the room.
    ///
    /// @param bytes about what it will write
    /// @param deadBytes about what it will give back
    /// @param isUrgent whether room is short or somebody waits for it, so that it may take all that there is
    /// @throws CancellationException if the store is closing
    boolean tryRewrite(ColumnFamilyHandle family, long bytes, long deadBytes, boolean isUrgent) {
        long roomBytes = room.forGivingBack();
        boolean fits = isUrgent ? roomBytes > bytes + bytes / 32 : room.spareBytes() > bytes + bytes / 2;
        boolean isHopeless = failures.get(family) instanceof Failure last
                && roomBytes < last.roomBytes + last.roomBytes / 4
                && deadBytes <= last.deadBytes;
        if (!fits || isHopeless) {
            return false;
        }
        failures.remove(family);
        room.reserve(bytes);
        try {
            if (rewriteWatched(family)) {
                return true;
            }
        } finally {
            room.release(bytes);
        }
        if (isCancelled) {
            throw new CancellationException("the store is closing");
        }
        failures.put(family, new Failure(roomBytes, deadBytes));
        return false;
    }

    private boolean rewriteWatched(ColumnFamilyHandle family) {
        try (CompactRangeOptions options = new CompactRangeOptions()) {
            // RocksDB is given the flag only if it has been set before.
            options.setCanceled(false)
                    .setExclusiveManualCompaction(false)
                    .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
            CompletableFuture<Void> over = new CompletableFuture<>();
            CompletableFuture<Void> watching = CompletableFuture.runAsync(
                    () -> watch(options, over),
                    task -> Thread.ofPlatform().daemon().name("store-guard").start(task));
            try {
                database.backgroundRate().await(() -> rewrite(family, options));
            } finally {
                over.complete(null);
                watching.join();
            }
            return !options.canceled();
        }
    }

    private void watch(CompactRangeOptions options, CompletableFuture<Void> over) {
        while (!over.isDone()) {
            if (isCancelled || room.isExhausted()) {
                options.setCanceled(true);
            }
            LockSupport.parkNanos(LOOK_NANOS);
        }
    }

    private void rewrite(ColumnFamilyHandle family, CompactRangeOptions options) {
        database.run(rocks -> {
            try {
                rocks.compactRange(family, null, null, options);
            } catch (RocksDBException e) {
                if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.Incomplete) {
                    throw e;
                }
            }
        });
    }
}
