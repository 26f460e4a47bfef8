package io.landfall.storage;

import io.landfall.storage.Store.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.WriteBatch;

/// Builds a RocksDB write batch in Java, so that it crosses into native code once rather than once a row. One thread
/// uses it for one write after another, so a row costs no allocation.
///
/// The layout is that of RocksDB's own log, which is stable: a sequence number, a little-endian count, and for each
/// row a tag, a column family, and the key and value after their lengths.
final class WriteBatchBuilder implements Store.Writer {
    private static final int HEADER_BYTES = 12;
    private static final byte DELETE = 4;
    private static final byte PUT = 5;
    private static final byte DELETE_RANGE = 14;

    /// A tag and three lengths at their longest.
    private static final int ROW_OVERHEAD_BYTES = 16;

    private static final int FIRST_BUFFER_BYTES = 1 << 10;
    private static final int KEPT_BUFFER_BYTES = 2 << 20;

    private final Database database;
    private KeyPrefix prefix = new KeyPrefix(0, 0);

    /// The encoded writes to [Table#KEYS], which are sorted in the end, and where each of them and its key starts.
    private final EncodedRows keys = new EncodedRows();

    private int[] rowStarts = new int[0];
    private int[] keyStarts = new int[0];
    private int[] keyLengths = new int[0];

    private final EncodedRows others = new EncodedRows();

    private final List<RowCopies.Copy> copies = new ArrayList<>();

    WriteBatchBuilder(Database database) {
        this.database = database;
    }

    /// Forgets the last write, and begins one to these rows.
    WriteBatchBuilder begin(KeyPrefix rows) {
        prefix = rows;
        keys.clear();
        others.clear();
        copies.clear();
        if (rowStarts.length * Integer.BYTES > KEPT_BUFFER_BYTES) {
            resize(0);
        }
        return this;
    }

    @Override
    public void put(Table table, byte[] key, byte[] value) {
        add(PUT, table, key, 0, key.length, value, 0, value.length);
    }

    @Override
    public void put(Table table, byte[] key, int keyAt, int keyBytes, byte[] value, int valueAt, int valueBytes) {
        add(PUT, table, key, keyAt, keyBytes, value, valueAt, valueBytes);
    }

    @Override
    public void copyToHistory(byte[] key, byte[] historyKey) {
        copies.add(new RowCopies.Copy(key, historyKey));
    }

    /// The caller makes these before it calls [#write].
    List<RowCopies.Copy> copies() {
        return copies;
    }

    @Override
    public void delete(Table table, byte[] key) {
        add(DELETE, table, key, 0, key.length, null, 0, 0);
        if (table == Table.HISTORY) {
            database.reclaimer().deleted(table, prefix.group(), key, key);
        }
    }

    @Override
    public void deleteRange(Table table, byte[] start, byte[] end) {
        byte[] storedEnd = prefix.before(end);
        add(DELETE_RANGE, table, start, 0, start.length, storedEnd, 0, storedEnd.length);
        database.reclaimer().deleted(table, prefix.group(), prefix.before(start), storedEnd);
    }

    private void add(
            byte tag,
            Table table,
            byte[] key,
            int keyAt,
            int keyBytes,
            byte @Nullable [] value,
            int valueAt,
            int valueBytes) {
        boolean isSorted = table == Table.KEYS && tag != DELETE_RANGE;
        EncodedRows rows = isSorted ? keys : others;
        ByteBuffer out = rows.add(ROW_OVERHEAD_BYTES + KeyPrefix.BYTES + keyBytes + valueBytes);
        int start = out.position();
        out.put(tag);
        putVarint(out, database.families().idOf(table, prefix.group()));
        putVarint(out, KeyPrefix.BYTES + keyBytes);
        out.putInt(prefix.group()).putInt(prefix.generation());
        if (isSorted) {
            noteKey(keys.count - 1, start, out.position(), keyBytes);
        }
        out.put(key, keyAt, keyBytes);
        if (value != null) {
            putVarint(out, valueBytes);
            out.put(value, valueAt, valueBytes);
        }
    }

    private void noteKey(int row, int rowStart, int keyStart, int keyBytes) {
        if (row == rowStarts.length) {
            resize(Math.max(64, 2 * row));
        }
        rowStarts[row] = rowStart;
        keyStarts[row] = keyStart;
        keyLengths[row] = keyBytes;
    }

    private void resize(int rows) {
        rowStarts = Arrays.copyOf(rowStarts, rows);
        keyStarts = Arrays.copyOf(keyStarts, rows);
        keyLengths = Arrays.copyOf(keyLengths, rows);
    }

    void tellKeys(NegativeLookupCache.Known known) {
        for (int row = 0; row < keys.count; row++) {
            known.add(keys.bytes.array(), keyStarts[row], keyLengths[row]);
        }
    }

    /// Keys in order are inserted beside one another, which misses the cache far less. The last write of each wins.
    void write() {
        if (keys.count == 0 && others.count == 0) {
            return;
        }
        int[] order = KeyOrder.of(keys.bytes.array(), keyStarts, keyLengths, keys.count);
        int size = HEADER_BYTES + others.bytes.position();
        for (int row : order) {
            size = Math.addExact(size, rowBytes(row));
        }
        ByteBuffer bytes = ByteBuffer.allocate(size);
        bytes.putLong(0).putInt(Integer.reverseBytes(others.count + order.length));
        bytes.put(others.bytes.array(), 0, others.bytes.position());
        for (int row : order) {
            bytes.put(keys.bytes.array(), rowStarts[row], rowBytes(row));
        }
        begin(prefix);
        try (WriteBatch batch = new WriteBatch(bytes.array())) {
            database.write(batch);
        }
    }

    private int rowBytes(int row) {
        return (row + 1 < keys.count ? rowStarts[row + 1] : keys.bytes.position()) - rowStarts[row];
    }

    private static void putVarint(ByteBuffer bytes, int value) {
        int rest = value;
        for (; rest >= 0x80; rest >>>= 7) {
            bytes.put((byte) (rest | 0x80));
        }
        bytes.put((byte) rest);
    }

    private static final class EncodedRows {
        ByteBuffer bytes = ByteBuffer.allocate(FIRST_BUFFER_BYTES);
        int count;

        /// Where to write one more row of at most this length.
        ByteBuffer add(int mostBytes) {
            count++;
            if (bytes.remaining() < mostBytes) {
                int capacity = Math.max(Math.addExact(bytes.position(), mostBytes), bytes.capacity() / 2 * 3);
                bytes = ByteBuffer.allocate(capacity).put(bytes.flip());
            }
            return bytes;
        }

        void clear() {
            count = 0;
            bytes = bytes.capacity() > KEPT_BUFFER_BYTES ? ByteBuffer.allocate(FIRST_BUFFER_BYTES) : bytes.clear();
        }
    }
}
