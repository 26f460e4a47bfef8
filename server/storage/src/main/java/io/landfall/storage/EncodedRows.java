package io.landfall.storage;

import io.landfall.storage.Store.Table;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/// Changes to one group's rows, in the order in which they were made, in one array that is used again and again. A
/// change is named by the place where it starts. This layout never leaves memory.
///
/// ```
/// change = keyBytes:4 valueBytes:4 kind:1 table:1 key value        the value of a deleted range is its end
/// ```
final class EncodedRows {
    static final byte PUT = 0;
    static final byte DELETE = 1;
    static final byte DELETE_RANGE = 2;

    static final int HEADER_BYTES = 10;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final Table[] TABLES = Table.values();
    private static final int KIND_AT = 8;
    private static final int TABLE_AT = 9;
    private static final int FIRST_BYTES = 1 << 10;

    private final int keptBytes;
    private byte[] bytes = new byte[FIRST_BYTES];
    private int size;

    /// @param keptBytes an array that has grown beyond this is not used again
    EncodedRows(int keptBytes) {
        this.keptBytes = keptBytes;
    }

    void add(byte kind, Table table, byte[] key, int keyAt, int keyBytes, byte[] value, int valueAt, int valueBytes) {
        int row = extend(Math.addExact(HEADER_BYTES + keyBytes, valueBytes));
        INTS.set(bytes, row, keyBytes);
        INTS.set(bytes, row + Integer.BYTES, valueBytes);
        bytes[row + KIND_AT] = kind;
        bytes[row + TABLE_AT] = (byte) table.ordinal();
        System.arraycopy(key, keyAt, bytes, row + HEADER_BYTES, keyBytes);
        System.arraycopy(value, valueAt, bytes, row + HEADER_BYTES + keyBytes, valueBytes);
    }

    /// Makes room at the end for the caller to fill, and says where it starts.
    int extend(int more) {
        int start = size;
        size = Math.addExact(size, more);
        if (size > bytes.length) {
            int grown = bytes.length / 2 * 3;
            bytes = Arrays.copyOf(bytes, Math.max(size, size <= keptBytes ? Math.min(grown, keptBytes) : grown));
        }
        return start;
    }

    void clear() {
        size = 0;
        if (bytes.length > Math.max(FIRST_BYTES, keptBytes)) {
            bytes = new byte[FIRST_BYTES];
        }
    }

    /// Valid until more is added.
    byte[] bytes() {
        return bytes;
    }

    int size() {
        return size;
    }

    int next(int row) {
        return valueAt(row) + valueBytes(row);
    }

    byte kind(int row) {
        return bytes[row + KIND_AT];
    }

    Table table(int row) {
        return TABLES[bytes[row + TABLE_AT]];
    }

    /// The byte before a key is its table, so the two can be sorted as one.
    int keyAt(int row) {
        return row + HEADER_BYTES;
    }

    int keyBytes(int row) {
        return (int) INTS.get(bytes, row);
    }

    byte[] key(int row) {
        return Arrays.copyOfRange(bytes, keyAt(row), valueAt(row));
    }

    int valueAt(int row) {
        return keyAt(row) + keyBytes(row);
    }

    int valueBytes(int row) {
        return (int) INTS.get(bytes, row + Integer.BYTES);
    }

    byte[] value(int row) {
        return Arrays.copyOfRange(bytes, valueAt(row), next(row));
    }
}
