package io.landfall.server.process;

import io.landfall.core.runtime.GroupRows;
import io.landfall.core.runtime.GroupRows.Table;
import io.landfall.core.wire.Bytes;
import java.util.Collections;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/// Notes which rows of [Table#KEYS] a save puts or deletes, so that only those need to be read again.
final class WrittenKeys {
    private final NavigableSet<Bytes> keys = new TreeSet<>();

    Set<Bytes> all() {
        return Collections.unmodifiableSet(keys);
    }

    GroupRows.Writer noting(GroupRows.Writer rows) {
        return new GroupRows.Writer() {
            @Override
            public void put(Table table, byte[] key, byte[] value) {
                note(table, key);
                rows.put(table, key, value);
            }

            @Override
            public void copyToHistory(byte[] key, byte[] historyKey) {
                rows.copyToHistory(key, historyKey);
            }

            @Override
            public void delete(Table table, byte[] key) {
                note(table, key);
                rows.delete(table, key);
            }

            /// Only a retention deletes ranges, and an import applies that itself.
            @Override
            public void deleteRange(Table table, byte[] start, byte[] end) {
                rows.deleteRange(table, start, end);
            }
        };
    }

    private void note(Table table, byte[] key) {
        if (table == Table.KEYS) {
            keys.add(new Bytes(key.clone()));
        }
    }

    /// The rows, of which a forward scan of the keys finds only the noted ones.
    GroupRows.View within(GroupRows.View rows) {
        return new GroupRows.View() {
            @Override
            public byte @Nullable [] get(Table table, byte[] key) {
                return rows.get(table, key);
            }

            @Override
            public void scan(Table table, byte[] start, BiPredicate<byte[], byte[]> visitor) {
                if (table != Table.KEYS) {
                    rows.scan(table, start, visitor);
                    return;
                }
                for (Bytes key : keys.tailSet(new Bytes(start))) {
                    if (rows.get(table, key.array()) instanceof byte[] row && !visitor.test(key.array(), row)) {
                        return;
                    }
                }
            }

            @Override
            public void scanBack(Table table, byte[] start, byte[] end, BiPredicate<byte[], byte[]> visitor) {
                rows.scanBack(table, start, end, visitor);
            }
        };
    }
}
