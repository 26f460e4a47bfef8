package io.landfall.storage;

import io.landfall.storage.Store.Table;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/// Copies every group that can still be read from a damaged store into a new one, and changes nothing in the old.
///
/// A group is copied whole or not at all, since rows that are missing would pass for keys that were never
/// written. RocksDB cannot mend a file in place: every compaction that meets the damage fails.
public final class Salvage {
    /// More groups than a cluster can have. It bounds the search when the damage hides which groups there are.
    private static final int MOST_GROUPS = 1 << 15;

    private interface Work<T> {
        T on(Salvage salvage) throws RocksDBException;
    }

    private static final class Unreadable extends RuntimeException {
        Unreadable(RocksDBException cause) {
            super(cause);
        }
    }

    private final RocksDB rocks;
    private final ColumnFamilies families;
    /// Renewed by each group that could be read.
    private StoreReadRetries retries = new StoreReadRetries();

    private Salvage(RocksDB rocks, ColumnFamilies families) {
        this.rocks = rocks;
        this.families = families;
    }

    /// Returns the groups that were copied. There are none if the damage is to the store's own records.
    public static List<Integer> copy(Path damaged, Store into) {
        return copy(damaged, into, _ -> true);
    }

    /// The same, for only some of the groups.
    public static List<Integer> copy(Path damaged, Store into, IntPredicate wanted) {
        return from(damaged, salvage -> salvage.copyGroups(into, wanted), List.of());
    }

    /// Copies one group if it can be read and its rows are wanted, and leaves that import for the caller to end.
    static Optional<Store.Import> stage(
            Path damaged, Store into, int group, byte[] stateKey, Predicate<byte[]> isWanted) {
        return from(damaged, salvage -> salvage.stageIfWanted(into, group, stateKey, isWanted), Optional.empty());
    }

    private static <T> T from(Path damaged, Work<T> work, T ifUnreadable) {
        List<ColumnFamilyHandle> families = new ArrayList<>();
        try (RocksOptions tuning = new RocksOptions();
                RocksDB rocks = new StoreReadRetries()
                        .attempt(() -> RocksDB.openReadOnly(
                                tuning.database().setParanoidChecks(false),
                                damaged.toString(),
                                ColumnFamilies.describe(tuning),
                                families))) {
            try {
                return work.on(new Salvage(rocks, new ColumnFamilies(families)));
            } finally {
                families.forEach(ColumnFamilyHandle::close);
            }
        } catch (RocksDBException e) {
            return ifUnreadable;
        }
    }

    private Optional<Store.Import> stageIfWanted(Store into, int group, byte[] stateKey, Predicate<byte[]> isWanted)
            throws RocksDBException {
        KeyPrefix prefix = Generations.readLive(rocks).of(group);
        byte[] row = rocks.get(families.of(Table.STATE, group), prefix.before(stateKey));
        return row != null && isWanted.test(row) ? stageGroup(prefix, into) : Optional.empty();
    }

    private List<Integer> copyGroups(Store into, IntPredicate wanted) throws RocksDBException {
        Generations.Live live = retries.attempt(() -> Generations.readLive(rocks));
        List<Integer> copied = new ArrayList<>();
        for (long group = nextGroup(0); group <= Integer.MAX_VALUE; group = nextGroup(group + 1)) {
            if (wanted.test((int) group) && copyGroup(live.of((int) group), into)) {
                copied.add((int) group);
                retries = new StoreReadRetries();
            }
        }
        return copied;
    }

    /// The lowest group from this one on that has rows of state, or that may have. Every group with any rows has
    /// those.
    private long nextGroup(long from) {
        if (from > Integer.MAX_VALUE) {
            return from;
        }
        try {
            return retries.attempt(() -> {
                try (RocksIterator rows = rocks.newIterator(families.of(Table.STATE, 0))) {
                    rows.seek(new KeyPrefix((int) from, 0).start());
                    rows.status();
                    return rows.isValid() ? ByteBuffer.wrap(rows.key()).getInt() : Long.MAX_VALUE;
                }
            });
        } catch (RocksDBException e) {
            return from < MOST_GROUPS ? from : Long.MAX_VALUE;
        }
    }

    private boolean copyGroup(KeyPrefix prefix, Store into) {
        Optional<Store.Import> copy = stageGroup(prefix, into);
        copy.ifPresent(whole -> whole.finish().join());
        return copy.isPresent();
    }

    private Optional<Store.Import> stageGroup(KeyPrefix prefix, Store into) {
        SnapshotPages pages = new SnapshotPages((table, start, visitor) -> scan(prefix, table, start, visitor));
        Store.Import copy = null;
        try {
            for (byte[] page = pages.next(); page.length > 0; page = pages.next()) {
                copy = copy == null ? into.startImport(prefix.group()) : copy;
                copy.add(page).join();
            }
        } catch (Unreadable e) {
            if (copy != null) {
                copy.abandon();
            }
            return Optional.empty();
        }
        return Optional.ofNullable(copy);
    }

    private void scan(KeyPrefix prefix, Table table, byte[] start, BiPredicate<byte[], byte[]> visitor) {
        try (ReadOptions options = new ReadOptions()) {
            ReadSnapshot.scan(rocks, families.of(table, prefix.group()), options, prefix, start, visitor, retries);
        } catch (RocksDBException e) {
            throw new Unreadable(e);
        }
    }
}
