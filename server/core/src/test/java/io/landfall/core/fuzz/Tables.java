package io.landfall.core.fuzz;

import static java.util.Objects.requireNonNull;

import io.landfall.core.runtime.GroupRows;
import io.landfall.core.wire.Bytes;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/// A member's saved rows.
public final class Tables implements GroupRows.View, GroupRows.Writer {
    private final Map<GroupRows.Table, NavigableMap<Bytes, byte[]>> tables = new EnumMap<>(GroupRows.Table.class);

    NavigableMap<Bytes, byte[]> of(GroupRows.Table table) {
        return tables.computeIfAbsent(table, _ -> new TreeMap<>());
    }

    public Tables copy() {
        Tables copy = new Tables();
        tables.forEach((table, rows) -> copy.of(table).putAll(rows));
        return copy;
    }

    @Override
    public byte @Nullable [] get(GroupRows.Table table, byte[] key) {
        return of(table).get(new Bytes(key));
    }

    @Override
    public void scan(GroupRows.Table table, byte[] start, BiPredicate<byte[], byte[]> visitor) {
        visit(of(table).tailMap(new Bytes(start), true), visitor);
    }

    @Override
    public void scanBack(GroupRows.Table table, byte[] start, byte[] end, BiPredicate<byte[], byte[]> visitor) {
        visit(of(table).subMap(new Bytes(start), true, new Bytes(end), false).descendingMap(), visitor);
    }

    private static void visit(NavigableMap<Bytes, byte[]> rows, BiPredicate<byte[], byte[]> visitor) {
        for (var row : new TreeMap<>(rows).entrySet()) {
            if (!visitor.test(row.getKey().array(), row.getValue())) {
                return;
            }
        }
    }

    @Override
    public void put(GroupRows.Table table, byte[] key, byte[] value) {
        of(table).put(new Bytes(key), value);
    }

    @Override
    public void copyToHistory(byte[] key, byte[] historyKey) {
        put(GroupRows.Table.HISTORY, historyKey, requireNonNull(get(GroupRows.Table.KEYS, key)));
    }

    @Override
    public void delete(GroupRows.Table table, byte[] key) {
        of(table).remove(new Bytes(key));
    }

    @Override
    public void deleteRange(GroupRows.Table table, byte[] start, byte[] end) {
        of(table).subMap(new Bytes(start), new Bytes(end)).clear();
    }
}
