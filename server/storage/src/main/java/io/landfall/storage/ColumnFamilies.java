package io.landfall.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.landfall.storage.Store.Table;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;

/// The column families of an open RocksDB: one for the store's own rows, and those of the tables.
///
/// [Table#KEYS] has several, and each group's keys are in one of them. Tiered compaction sometimes merges all of a
/// family's files, and needs room for a second copy meanwhile. The families take turns, so that room is a fraction of
/// the keys' size.
final class ColumnFamilies {
    static final int OF_KEYS = 4;

    private static final int STATE = 1;
    private static final int HISTORY = 2;
    private static final int FIRST_OF_KEYS = 3;

    private final List<ColumnFamilyHandle> handles;
    private final int[] ids;

    /// @param handles as RocksDB gave them for [#describe]
    ColumnFamilies(List<ColumnFamilyHandle> handles) {
        this.handles = handles;
        ids = handles.stream().mapToInt(ColumnFamilyHandle::getID).toArray();
    }

    static List<ColumnFamilyDescriptor> describe(RocksOptions tuning) {
        List<ColumnFamilyDescriptor> all = new ArrayList<>();
        all.add(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, tuning.small()));
        all.add(new ColumnFamilyDescriptor("state".getBytes(UTF_8), tuning.small()));
        all.add(new ColumnFamilyDescriptor("history".getBytes(UTF_8), tuning.history()));
        for (int i = 0; i < OF_KEYS; i++) {
            all.add(new ColumnFamilyDescriptor(nameOfKeys(i).getBytes(UTF_8), tuning.keys()));
        }
        return all;
    }

    static String nameOfKeys(int index) {
        return "keys-" + index;
    }

    ColumnFamilyHandle of(Table table, int group) {
        return handles.get(index(table, group));
    }

    int idOf(Table table, int group) {
        return ids[index(table, group)];
    }

    List<ColumnFamilyHandle> of(Table table) {
        int first = index(table, 0);
        return handles.subList(first, first + (table == Table.KEYS ? OF_KEYS : 1));
    }

    List<ColumnFamilyHandle> all() {
        return handles;
    }

    private static int index(Table table, int group) {
        return switch (table) {
            case STATE -> STATE;
            case HISTORY -> HISTORY;
            case KEYS -> FIRST_OF_KEYS + Math.floorMod(group, OF_KEYS);
        };
    }
}
