package io.landfall.storage;

import static java.util.Objects.requireNonNull;

import io.landfall.storage.Store.Table;
import java.nio.file.Path;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/// Gives back the space of rows that a copy, a move or a retention has deleted.
///
/// RocksDB would not by itself. It never rewrites the history's blob files, which mix all groups' rows, and it rewrites
/// the oldest keys only once four times as many have been added. This does each when enough of it is dead.
final class SpaceReclaimer implements Runnable {
    private static final Duration LEAST_PAUSE = Duration.ofSeconds(30);

    /// It rests this many times as long as it has worked.
    private static final int REST = 10;

    private static final long LEAST_DEAD_BYTES = 16 << 20;
    private static final double MOST_DEAD_KEYS = 1 / 3.0;
    private static final double MOST_DEAD_HISTORY = 1 / 5.0;

    /// The history is rewritten a slice at a time, oldest first, so that it needs little spare space.
    private static final int SLICES = 8;

    private static final long LEAST_SLICE_BYTES = 1 << 30;

    private final Database database;
    private final Path folder;
    private final CompactRangeOptions everything;
    private final Map<ColumnFamilyHandle, AtomicLong> deadKeyBytes = new IdentityHashMap<>();
    private final ColumnFamilyHandle history;
    private final AtomicBoolean historyWasDeleted = new AtomicBoolean();

    SpaceReclaimer(Database database, Path folder, CompactRangeOptions options) {
        this.database = database;
        this.folder = folder;
        history = database.families().of(Table.HISTORY).getFirst();
        database.families().of(Table.KEYS).forEach(family -> deadKeyBytes.put(family, new AtomicLong()));
        everything = options.setExclusiveManualCompaction(false)
                .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
    }

    /// Call for every range that is deleted, and for single rows of the history.
    void deleted(Table table, int group, byte[] start, byte[] end) {
        if (table == Table.HISTORY) {
            historyWasDeleted.set(true);
        } else if (table == Table.KEYS) {
            ColumnFamilyHandle family = database.families().of(table, group);
            try (Slice from = new Slice(start);
                    Slice to = new Slice(end)) {
                requireNonNull(deadKeyBytes.get(family))
                        .addAndGet(database.call(rocks -> rocks.getApproximateSizes(
                                        family, List.of(new Range(from, to)), SizeApproximationFlag.INCLUDE_FILES)[0]));
            }
        }
    }

    /// Finds out whether rows of the history were deleted before this start, and have not been compacted since.
    void recallDeletedHistory() {
        if (database.read(rocks -> rocks.getPropertiesOfAllTables(history)).values().stream()
                .anyMatch(table -> table.getNumRangeDeletions() > 0)) {
            historyWasDeleted.set(true);
        }
    }

    @Override
    public void run() {
        try {
            for (Duration worked = Duration.ZERO; ; ) {
                Thread.sleep(LEAST_PAUSE.plus(worked.multipliedBy(REST)));
                long start = System.nanoTime();
                reclaim();
                worked = Duration.ofNanos(System.nanoTime() - start);
            }
        } catch (InterruptedException | StoreFailure _) {
            // The store is closing, or has already reported the failure.
        }
    }

    void reclaim() {
        // This rewrites only the keys, and so finds which blobs are dead. A file that holds no others goes at once.
        if (historyWasDeleted.getAndSet(false)) {
            compact(history);
        }
        for (int slice = 0; slice < SLICES && rewriteOldestHistory(); slice++) {}
        deadKeyBytes.forEach((family, counted) -> {
            long dead = counted.get();
            long all = property(family, "live-sst-files-size");
            if (dead > Math.max(LEAST_DEAD_BYTES / ColumnFamilies.OF_KEYS, all * MOST_DEAD_KEYS)
                    && hasRoomFor(all - dead)) {
                compact(family);
                counted.addAndGet(-dead);
            }
        });
    }

    /// Ends the compaction that is running, and any later one.
    void cancel() {
        everything.setCanceled(true);
    }

    /// Says whether it was worth doing.
    private boolean rewriteOldestHistory() {
        long all = property(history, "live-blob-file-size");
        long dead = property(history, "live-blob-file-garbage-size");
        long slice = Math.min(all, Math.max(LEAST_SLICE_BYTES, all / SLICES));
        if (dead < Math.max(LEAST_DEAD_BYTES, all * MOST_DEAD_HISTORY) || !hasRoomFor(slice)) {
            return false;
        }
        relocateBlobs((double) slice / all);
        compact(history);
        relocateBlobs(0);
        return true;
    }

    private void relocateBlobs(double oldestShare) {
        MutableColumnFamilyOptions options = MutableColumnFamilyOptions.builder()
                .setEnableBlobGarbageCollection(oldestShare > 0)
                .setBlobGarbageCollectionAgeCutoff(oldestShare)
                .build();
        database.run(rocks -> rocks.setOptions(history, options));
    }

    private void compact(ColumnFamilyHandle family) {
        database.run(rocks -> {
            try {
                rocks.compactRange(family, null, null, everything);
            } catch (RocksDBException e) {
                if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.Incomplete) {
                    throw e;
                }
            }
        });
    }

    /// Running out of space would stop the node.
    private boolean hasRoomFor(long bytes) {
        return folder.toFile().getUsableSpace() > bytes + bytes / 2;
    }

    private long property(ColumnFamilyHandle family, String name) {
        return database.call(rocks -> rocks.getLongProperty(family, "rocksdb." + name));
    }
}
