package io.landfall.simulator.world;

import io.landfall.storage.Store.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/// What a machine's store holds, and how to undo each write that has not been flushed.
final class Rows {
    /// One group's rows. Each key starts with a byte for its table.
    static final class Group {
        final NavigableMap<byte[], byte[]> rows;
        /// The keys of the rows whose checksums no longer match.
        final NavigableSet<byte[]> rotten = new TreeSet<>(Arrays::compareUnsigned);

        /// Of its keys and values.
        long bytes;

        Group() {
            this(new TreeMap<>(Arrays::compareUnsigned));
        }

        private Group(NavigableMap<byte[], byte[]> rows) {
            this.rows = rows;
        }

        /// The same rows, and not a copy.
        Group undamaged() {
            return new Group(rows);
        }

        Group copy() {
            Group copy = new Group();
            copy.rows.putAll(rows);
            copy.rotten.addAll(rotten);
            copy.bytes = bytes;
            return copy;
        }

        byte @Nullable [] set(byte[] key, byte @Nullable [] value) {
            byte[] old = value == null ? rows.remove(key) : rows.put(key, value);
            bytes += (value == null ? 0 : key.length + value.length) - (old == null ? 0 : key.length + old.length);
            return old;
        }
    }

    /// @param value null for a row that is absent
    record Row(byte[] key, byte @Nullable [] value) {}

    private record Undo(long number, int group, Consumer<Rows> action) {}

    private final Map<Integer, Group> groups = new TreeMap<>();
    private final Deque<Undo> unflushed = new ArrayDeque<>();
    private long writes;
    private long flushes;

    Group group(int group) {
        return groups.computeIfAbsent(group, _ -> new Group());
    }

    void write(int group, List<Row> changes) {
        Group rows = group(group);
        List<Row> before = new ArrayList<>(changes.size());
        changes.forEach(row -> before.add(new Row(row.key, rows.set(row.key, row.value))));
        unflushed.add(new Undo(
                ++writes,
                group,
                all -> before.reversed().forEach(row -> all.group(group).set(row.key, row.value))));
    }

    /// Like any write, it is durable only once it has been flushed.
    void replace(int group, Group rows) {
        Group before = group(group);
        groups.put(group, rows);
        unflushed.add(new Undo(++writes, group, all -> all.groups.put(group, before.copy())));
    }

    long bytes() {
        return groups.values().stream().mapToLong(group -> group.bytes).sum();
    }

    long bytesOf(int group) {
        return groups.get(group) instanceof Group rows ? rows.bytes : 0;
    }

    long writes() {
        return writes;
    }

    long flushes() {
        return flushes;
    }

    /// Makes that many writes durable.
    void flush(long upToWrite) {
        flushes++;
        unflushed.removeIf(undo -> undo.number <= upToWrite);
    }

    /// Takes each group back to the last flush, or to some moment of its own since.
    void loseUnflushed(RandomGenerator random) {
        int mostKept = random.nextBoolean() ? 0 : random.nextInt(unflushed.size() + 1);
        RandomGenerator ofGroups = new SplittableRandom(writes + mostKept);
        Map<Integer, Integer> kept = new HashMap<>();
        while (!unflushed.isEmpty()) {
            Undo undo = unflushed.removeLast();
            int own = kept.computeIfAbsent(
                    undo.group, _ -> ofGroups.nextBoolean() ? mostKept : ofGroups.nextInt(mostKept + 1));
            if (unflushed.size() >= own) {
                undo.action.accept(this);
            }
        }
    }

    /// Damages one row of one group, and says whether there was any. Now and then it damages every group, as a
    /// flaw in the store's own records does.
    boolean rot(RandomGenerator random) {
        List<Group> filled =
                groups.values().stream().filter(group -> !group.rows.isEmpty()).toList();
        if (filled.isEmpty()) {
            return false;
        }
        for (Group group : random.nextInt(20) == 0 ? filled : List.of(filled.get(random.nextInt(filled.size())))) {
            group.rotten.add(List.copyOf(group.rows.keySet()).get(random.nextInt(group.rows.size())));
        }
        return true;
    }

    List<Integer> rottenGroups() {
        return groups.keySet().stream()
                .filter(group -> !group(group).rotten.isEmpty())
                .toList();
    }

    List<Integer> copyIntactGroups(Rows into) {
        List<Integer> intact = groups.keySet().stream()
                .filter(group -> group(group).rotten.isEmpty())
                .toList();
        intact.forEach(group -> into.groups.put(group, group(group).copy()));
        return intact;
    }

    Rows copy() {
        Rows copy = new Rows();
        groups.forEach((group, rows) -> copy.groups.put(group, rows.copy()));
        copy.unflushed.addAll(unflushed);
        copy.writes = writes;
        return copy;
    }

    static byte[] prefixed(Table table, byte[] key) {
        byte[] prefixed = new byte[key.length + 1];
        prefixed[0] = (byte) table.ordinal();
        System.arraycopy(key, 0, prefixed, 1, key.length);
        return prefixed;
    }
}
