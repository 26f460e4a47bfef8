package io.landfall.storage;

import io.landfall.storage.Store.Table;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiPredicate;

/// Cuts a group's rows into pages, table by table, and reads such pages back.
///
/// A page is a format byte and then rows: a table, the lengths of the key and the value, the key, and the value.
final class SnapshotPages {
    /// A page ends with the row that takes it past this.
    static final int PAGE_BYTES = 512 << 10;

    private static final byte FORMAT = 1;
    private static final Table[] TABLES = Table.values();

    /// One group's rows, in the order of [Store.View#scan].
    interface Source {
        void scan(Table table, byte[] start, BiPredicate<byte[], byte[]> visitor);
    }

    private final Source rows;
    private int table;
    private byte[] nextKey = new byte[0];

    SnapshotPages(Source rows) {
        this.rows = rows;
    }

    /// The next page, or an empty one at the end.
    byte[] next() {
        ByteArrayOutputStream page = new ByteArrayOutputStream();
        page.write(FORMAT);
        while (table < TABLES.length && page.size() < PAGE_BYTES) {
            rows.scan(TABLES[table], nextKey, (key, value) -> add(page, key, value));
            if (page.size() < PAGE_BYTES) {
                table++;
                nextKey = new byte[0];
            }
        }
        return page.size() == 1 ? new byte[0] : page.toByteArray();
    }

    private boolean add(ByteArrayOutputStream page, byte[] key, byte[] value) {
        page.write(table);
        page.writeBytes(
                ByteBuffer.allocate(8).putInt(key.length).putInt(value.length).array());
        page.writeBytes(key);
        page.writeBytes(value);
        if (page.size() < PAGE_BYTES) {
            return true;
        }
        nextKey = Arrays.copyOf(key, key.length + 1);
        return false;
    }

    /// @throws IllegalArgumentException if the page is malformed
    static void read(byte[] page, SetAsideFile.RowVisitor into) {
        ByteBuffer bytes = ByteBuffer.wrap(page);
        require(page.length == 0 || bytes.get() == FORMAT);
        while (bytes.hasRemaining()) {
            require(bytes.remaining() >= 9);
            int table = bytes.get();
            int keyBytes = bytes.getInt();
            int valueBytes = bytes.getInt();
            require(table >= 0 && table < TABLES.length && keyBytes >= 0 && valueBytes >= 0);
            require((long) keyBytes + valueBytes <= bytes.remaining());
            byte[] key = new byte[keyBytes];
            byte[] value = new byte[valueBytes];
            bytes.get(key).get(value);
            into.put(TABLES[table], key, value);
        }
    }

    private static void require(boolean wellFormed) {
        if (!wellFormed) {
            throw new IllegalArgumentException("a page of copied state is malformed, or from another version");
        }
    }
}
