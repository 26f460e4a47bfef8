package io.landfall.storage;

import io.landfall.storage.Store.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.WriteBatch;

/// Builds a RocksDB write batch in Java, so that it crosses into native code once rather than once a row.
///
/// The layout is that of RocksDB's own log, which is stable: a sequence number, a little-endian count, and for each
/// row a tag, a column family, and the key and value after their lengths.
final class Batch implements Store.Writer {
    private static final int COUNT_AT = 8;
    private static final int HEADER_BYTES = 12;
    private static final int MOST_ROW_OVERHEAD = 1 + 3 * 5 + Prefix.BYTES;
    private static final byte DELETE = 4;
    private static final byte PUT = 5;
    private static final byte DELETE_RANGE = 14;

    /// @param value null for a deletion
    private record Row(byte[] key, byte @Nullable [] value) {}

    private final Database database;
    private final Prefix prefix;
    private ByteBuffer bytes;
    private int count;
    private final List<Row> keys = new ArrayList<>();

    /// @param scratch used until it is outgrown
    Batch(Database database, Prefix prefix, byte[] scratch) {
        this.database = database;
        this.prefix = prefix;
        this.bytes = ByteBuffer.wrap(scratch).putLong(0).putInt(0);
    }

    @Override
    public void put(Table table, byte[] key, byte[] value) {
        add(table, new Row(key, value));
    }

    @Override
    public void delete(Table table, byte[] key) {
        add(table, new Row(key, null));
        if (table == Table.HISTORY) {
            database.reclaimer().deleted(table, key, key);
        }
    }

    @Override
    public void deleteRange(Table table, byte[] start, byte[] end) {
        byte[] storedEnd = prefix.before(end);
        startRow(DELETE_RANGE, table, start, storedEnd.length);
        putVarint(storedEnd.length);
        bytes.put(storedEnd);
        database.reclaimer().deleted(table, prefix.before(start), storedEnd);
    }

    private void add(Table table, Row row) {
        if (table == Table.KEYS) {
            keys.add(row);
        } else {
            encode(table, row);
        }
    }

    private void encode(Table table, Row row) {
        byte[] value = row.value;
        startRow(value == null ? DELETE : PUT, table, row.key, value == null ? 0 : value.length);
        if (value != null) {
            putVarint(value.length);
            bytes.put(value);
        }
    }

    /// Keys in order are inserted beside one another, which misses the cache far less. The last write of each wins.
    private void encodeKeys() {
        keys.sort((a, b) -> Arrays.compareUnsigned(a.key, b.key));
        for (int i = 0; i < keys.size(); i++) {
            if (i + 1 == keys.size() || !Arrays.equals(keys.get(i).key, keys.get(i + 1).key)) {
                encode(Table.KEYS, keys.get(i));
            }
        }
    }

    void forEachKey(Consumer<byte[]> visitor) {
        keys.forEach(row -> visitor.accept(row.key));
    }

    void write() {
        encodeKeys();
        if (bytes.position() == HEADER_BYTES) {
            return;
        }
        bytes.putInt(COUNT_AT, Integer.reverseBytes(count));
        try (WriteBatch batch = new WriteBatch(Arrays.copyOf(bytes.array(), bytes.position()))) {
            database.write(batch);
        }
    }

    private void startRow(byte tag, Table table, byte[] key, int valueBytes) {
        int needed = MOST_ROW_OVERHEAD + key.length + valueBytes;
        if (bytes.remaining() < needed) {
            bytes = ByteBuffer.allocate(2 * bytes.capacity() + needed).put(bytes.flip());
        }
        count++;
        bytes.put(tag);
        putVarint(database.familyId(table));
        putVarint(Prefix.BYTES + key.length);
        bytes.putInt(prefix.group()).putInt(prefix.generation()).put(key);
    }

    private void putVarint(int value) {
        int rest = value;
        for (; rest >= 0x80; rest >>>= 7) {
            bytes.put((byte) (rest | 0x80));
        }
        bytes.put((byte) rest);
    }
}
