package io.landfall.storage;

import io.landfall.storage.Store.Table;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Range;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/// Estimates each group's bytes in the background, from the indexes of RocksDB's files.
///
/// Dead rows count until they are merged away. The history's blob files mix all groups, so each group is given the
/// share of them that it has of the history's keys.
final class GroupSizes implements Runnable {
    private static final Duration LEAST_PAUSE = Duration.ofSeconds(2);

    /// It rests this many times as long as it has worked.
    private static final int REST = 100;

    private final Database database;
    private final Generations generations;
    private final WriteBuffers buffers;
    private volatile Map<Integer, Long> stored = Map.of();

    GroupSizes(Database database, Generations generations, WriteBuffers buffers) {
        this.database = database;
        this.generations = generations;
        this.buffers = buffers;
    }

    long of(int group) {
        return stored.getOrDefault(group, 0L);
    }

    @Override
    public void run() {
        try {
            List<Long> measured = List.of();
            while (true) {
                long start = System.nanoTime();
                List<Long> state = List.of(buffers.writtenBytes(), fileBytes());
                if (!state.equals(measured)) {
                    measure();
                    measured = state;
                }
                Thread.sleep(LEAST_PAUSE.plusNanos(REST * (System.nanoTime() - start)));
            }
        } catch (InterruptedException | StoreFailure _) {
            // The store is closing, or has already reported the failure.
        }
    }

    private long fileBytes() {
        return database.families().all().stream()
                .mapToLong(family -> database.property(family, "live-sst-files-size"))
                .sum();
    }

    void measure() {
        Map<Integer, Long> sizes = new HashMap<>();
        Map<Integer, Long> historyKeys = new HashMap<>();
        for (int group : groups()) {
            KeyPrefix prefix = generations.live().of(group);
            long bytes = buffers.bytesOf(group);
            for (Table table : Table.values()) {
                long inFiles = bytesOf(table, prefix, SizeApproximationFlag.INCLUDE_FILES);
                bytes += inFiles + bytesOf(table, prefix, SizeApproximationFlag.INCLUDE_MEMTABLES);
                if (table == Table.HISTORY) {
                    historyKeys.put(group, inFiles);
                }
            }
            sizes.put(group, bytes);
        }
        ColumnFamilyHandle history = database.families().of(Table.HISTORY).getFirst();
        double blobs = database.property(history, "live-blob-file-size")
                - database.property(history, "live-blob-file-garbage-size");
        long allKeys = historyKeys.values().stream().mapToLong(Long::longValue).sum();
        historyKeys.forEach(
                (group, keys) -> sizes.merge(group, (long) (blobs * keys / Math.max(1, allKeys)), Long::sum));
        stored = sizes;
    }

    /// Every group that has saved anything has a row of state, if only in its buffer.
    private Set<Integer> groups() {
        Set<Integer> groups = new TreeSet<>(buffers.groups());
        database.run(rocks -> {
            try (RocksIterator rows =
                    rocks.newIterator(database.families().of(Table.STATE).getFirst())) {
                for (rows.seekToFirst(); rows.isValid(); ) {
                    int group = ByteBuffer.wrap(rows.key()).getInt();
                    groups.add(group);
                    if (group == -1) {
                        break; // The highest prefix, since keys are compared without a sign.
                    }
                    rows.seek(new KeyPrefix(group + 1, 0).start());
                }
            }
        });
        return groups;
    }

    private long bytesOf(Table table, KeyPrefix prefix, SizeApproximationFlag where) {
        ColumnFamilyHandle family = database.families().of(table, prefix.group());
        try (Slice from = new Slice(prefix.start());
                Slice to = new Slice(prefix.end())) {
            return database.call(rocks -> rocks.getApproximateSizes(family, List.of(new Range(from, to)), where)[0]);
        }
    }
}
