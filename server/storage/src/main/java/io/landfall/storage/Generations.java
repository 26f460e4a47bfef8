package io.landfall.storage;

import io.landfall.storage.Store.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/// Which copy of each group's rows is the live one. That is generation 0 until an import replaces it.
///
/// Invariant, also after a crash: every generation that has rows is either live or marked as spare. Spare ones are
/// deleted at the next start, if not before.
final class Generations {
    /// The live generations at one moment. Rows read through it are right if it [#isCurrent] afterwards, since a
    /// generation is deleted only after it has been replaced here.
    record Live(Map<Integer, Integer> byGroup) {
        KeyPrefix of(int group) {
            return new KeyPrefix(group, byGroup.getOrDefault(group, 0));
        }
    }

    private static final byte LIVE = 'L';
    private static final byte SPARE = 'S';

    private final Database database;
    private final AtomicInteger newest = new AtomicInteger();
    private volatile Live live;

    Generations(Database database) {
        this.database = database;
        live = database.call(Generations::readLive);
        live.byGroup().values().forEach(generation -> newest.accumulateAndGet(generation, Math::max));
        database.call(rocks -> marked(rocks, SPARE)).forEach(this::delete);
    }

    static Live readLive(RocksDB rocks) throws RocksDBException {
        Map<Integer, Integer> byGroup = new HashMap<>();
        marked(rocks, LIVE).forEach(prefix -> byGroup.put(prefix.group(), prefix.generation()));
        return new Live(byGroup);
    }

    Live live() {
        return live;
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isCurrent(Live seen) {
        return seen == live;
    }

    KeyPrefix unused(int group) {
        return new KeyPrefix(group, newest.incrementAndGet());
    }

    /// Call before the generation's first row is written.
    void markSpare(KeyPrefix prefix) {
        database.run(_ -> {
            try (WriteBatch batch = new WriteBatch()) {
                batch.put(mark(SPARE, prefix), new byte[0]);
                database.write(batch);
            }
        });
    }

    /// Call in order with the group's writes.
    synchronized void makeLive(KeyPrefix next) {
        KeyPrefix old = live.of(next.group());
        database.run(_ -> {
            try (WriteBatch batch = new WriteBatch()) {
                batch.delete(mark(LIVE, old));
                batch.put(mark(SPARE, old), new byte[0]);
                batch.delete(mark(SPARE, next));
                batch.put(mark(LIVE, next), new byte[0]);
                database.write(batch);
            }
        });
        Map<Integer, Integer> byGroup = new HashMap<>(live.byGroup());
        byGroup.put(next.group(), next.generation());
        live = new Live(byGroup);
        delete(old);
    }

    /// Call in order with the group's writes.
    void delete(KeyPrefix spare) {
        DeadSpace.Deleted deleted = database.deadSpace().measure(spare);
        database.run(_ -> {
            try (WriteBatch batch = new WriteBatch()) {
                for (Table table : Table.values()) {
                    batch.deleteRange(database.families().of(table, spare.group()), spare.start(), spare.end());
                }
                batch.delete(mark(SPARE, spare));
                database.write(batch);
            }
        });
        database.deadSpace().add(spare.group(), deleted);
    }

    private static List<KeyPrefix> marked(RocksDB rocks, byte kind) throws RocksDBException {
        List<KeyPrefix> found = new ArrayList<>();
        try (RocksIterator rows = rocks.newIterator()) {
            for (rows.seek(new byte[] {kind}); rows.isValid() && rows.key()[0] == kind; rows.next()) {
                ByteBuffer key = ByteBuffer.wrap(rows.key());
                found.add(new KeyPrefix(key.getInt(1), key.getInt(5)));
            }
            rows.status();
        }
        return found;
    }

    private static byte[] mark(byte kind, KeyPrefix prefix) {
        return ByteBuffer.allocate(1 + KeyPrefix.BYTES)
                .put(kind)
                .put(prefix.start())
                .array();
    }
}
