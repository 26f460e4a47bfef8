package io.landfall.storage;

import io.landfall.storage.Store.Table;
import java.util.Arrays;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/// One group's rows at one moment. It must not be closed while it is being read.
final class ReadSnapshot implements Store.View, AutoCloseable {
    private final Database database;
    private final KeyPrefix prefix;
    private final Snapshot snapshot;
    private final ReadOptions forGets;
    private volatile boolean closed;

    private ReadSnapshot(Database database, KeyPrefix prefix) {
        this.database = database;
        this.prefix = prefix;
        this.snapshot = database.call(RocksDB::getSnapshot);
        forGets = options();
    }

    static ReadSnapshot now(Database database, Generations generations, int group) {
        while (true) {
            Generations.Live live = generations.live();
            ReadSnapshot readSnapshot = new ReadSnapshot(database, live.of(group));
            if (generations.isCurrent(live)) {
                return readSnapshot;
            }
            readSnapshot.close();
        }
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        requireOpen();
        return database.get(table, forGets, prefix, key, length -> length);
    }

    /// Leaves the cache alone, so that a long scan does not push out the filters that lookups need.
    @Override
    public void scan(Table table, byte[] start, BiPredicate<byte[], byte[]> visitor) {
        database.run(rocks -> {
            try (ReadOptions options = options()) {
                scan(
                        rocks,
                        database.families().of(table, prefix.group()),
                        options,
                        prefix,
                        start,
                        visitor,
                        new StoreReadRetries());
            }
        });
    }

    /// A try that follows an error of the disk goes on after the last row that was visited.
    static void scan(
            RocksDB rocks,
            ColumnFamilyHandle family,
            ReadOptions options,
            KeyPrefix prefix,
            byte[] start,
            BiPredicate<byte[], byte[]> visitor,
            StoreReadRetries retries)
            throws RocksDBException {
        byte[] visited = null;
        while (true) {
            try (Slice end = new Slice(prefix.end());
                    RocksIterator rows = rocks.newIterator(
                            family, options.setIterateUpperBound(end).setFillCache(false))) {
                rows.seek(visited == null ? prefix.before(start) : Arrays.copyOf(visited, visited.length + 1));
                for (; rows.isValid(); rows.next()) {
                    visited = rows.key();
                    if (!visitor.test(Arrays.copyOfRange(visited, KeyPrefix.BYTES, visited.length), rows.value())) {
                        return;
                    }
                }
                // Corruption looks like the end of the rows until this is asked.
                rows.status();
                return;
            } catch (RocksDBException e) {
                retries.pauseOrThrow(e);
            }
        }
    }

    @Override
    public void scanBack(Table table, byte[] start, byte[] end, BiPredicate<byte[], byte[]> visitor) {
        database.run(rocks -> {
            ColumnFamilyHandle family = database.families().of(table, prefix.group());
            StoreReadRetries retries = new StoreReadRetries();
            byte[] visited = prefix.before(end);
            while (true) {
                try (ReadOptions options = options().setFillCache(false);
                        Slice lower = new Slice(prefix.before(start));
                        Slice upper = new Slice(visited);
                        RocksIterator rows = rocks.newIterator(
                                family, options.setIterateLowerBound(lower).setIterateUpperBound(upper))) {
                    for (rows.seekToLast(); rows.isValid(); rows.prev()) {
                        visited = rows.key();
                        if (!visitor.test(Arrays.copyOfRange(visited, KeyPrefix.BYTES, visited.length), rows.value())) {
                            return;
                        }
                    }
                    rows.status();
                    return;
                } catch (RocksDBException e) {
                    retries.pauseOrThrow(e);
                }
            }
        });
    }

    private void requireOpen() {
        if (closed) {
            throw new IllegalStateException("this view of the store is closed");
        }
    }

    private ReadOptions options() {
        requireOpen();
        return new ReadOptions().setSnapshot(snapshot);
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            forGets.close();
            database.run(rocks -> rocks.releaseSnapshot(snapshot));
        }
    }
}
