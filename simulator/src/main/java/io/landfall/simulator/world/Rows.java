package io.landfall.simulator.world;

import io.landfall.storage.Store;
import io.landfall.storage.Store.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/// What a machine's store holds, and how to undo each write that has not been flushed.
final class Rows {
    /// One group's rows. Each key starts with a byte for its table.
    static final class Group implements Store.View {
        final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

        @Override
        public byte @Nullable [] get(Table table, byte[] key) {
            byte[] value = rows.get(prefixed(table, key));
            return value == null ? null : value.clone();
        }

        @Override
        public void scan(Table table, byte[] start, BiPredicate<byte[], byte[]> visitor) {
            byte[] nextTable = {(byte) (table.ordinal() + 1)};
            for (var row : rows.subMap(prefixed(table, start), nextTable).entrySet()) {
                byte[] key = Arrays.copyOfRange(row.getKey(), 1, row.getKey().length);
                if (!visitor.test(key, row.getValue().clone())) {
                    return;
                }
            }
        }

        Group copy() {
            Group copy = new Group();
            copy.rows.putAll(rows);
            return copy;
        }

        private byte @Nullable [] set(byte[] key, byte @Nullable [] value) {
            return value == null ? rows.remove(key) : rows.put(key, value);
        }
    }

    private record Before(byte[] key, byte @Nullable [] value) {}

    private record Undo(long number, int group, List<Before> rows) {}

    private final Map<Integer, Group> groups = new TreeMap<>();
    private final Deque<Undo> unflushed = new ArrayDeque<>();
    private long writes;

    Group group(int group) {
        return groups.computeIfAbsent(group, _ -> new Group());
    }

    void write(int group, Consumer<Store.Writer> changes, World.StoreWatcher watcher) {
        Group rows = group(group);
        Undo undo = new Undo(++writes, group, new ArrayList<>());
        changes.accept(new Store.Writer() {
            @Override
            public void put(Table table, byte[] key, byte[] value) {
                watcher.put(group, table, key, value);
                set(prefixed(table, key), value.clone());
            }

            @Override
            public void delete(Table table, byte[] key) {
                set(prefixed(table, key), null);
            }

            @Override
            public void deleteRange(Table table, byte[] start, byte[] end) {
                List.copyOf(rows.rows
                                .subMap(prefixed(table, start), prefixed(table, end))
                                .keySet())
                        .forEach(key -> set(key, null));
            }

            private void set(byte[] key, byte @Nullable [] value) {
                undo.rows.add(new Before(key, rows.set(key, value)));
            }
        });
        unflushed.add(undo);
    }

    long writes() {
        return writes;
    }

    /// Makes that many writes durable.
    void flush(long upToWrite) {
        unflushed.removeIf(undo -> undo.number <= upToWrite);
    }

    /// Durable at once.
    void replace(int group, Group rows) {
        unflushed.removeIf(undo -> undo.group == group);
        groups.put(group, rows);
    }

    /// Goes back to the last flush, or to some moment since.
    void loseUnflushed(RandomGenerator random) {
        int kept = random.nextBoolean() ? 0 : random.nextInt(unflushed.size() + 1);
        while (unflushed.size() > kept) {
            Undo undo = unflushed.removeLast();
            undo.rows.reversed().forEach(before -> group(undo.group).set(before.key, before.value));
        }
        unflushed.clear();
    }

    Rows copy() {
        Rows copy = new Rows();
        groups.forEach((group, rows) -> copy.groups.put(group, rows.copy()));
        copy.unflushed.addAll(unflushed);
        copy.writes = writes;
        return copy;
    }

    private static byte[] prefixed(Table table, byte[] key) {
        byte[] prefixed = new byte[key.length + 1];
        prefixed[0] = (byte) table.ordinal();
        System.arraycopy(key, 0, prefixed, 1, key.length);
        return prefixed;
    }
}
