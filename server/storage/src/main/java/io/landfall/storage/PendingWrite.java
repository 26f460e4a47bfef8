package io.landfall.storage;

import io.landfall.storage.Store.Table;
import java.util.ArrayList;
import java.util.List;

/// Collects one write. One thread uses it for one write after another, so a row costs no allocation.
final class PendingWrite implements Store.Writer {
    private static final int KEPT_BYTES = 2 << 20;
    private static final byte[] NOTHING = {};

    private final EncodedRows rows = new EncodedRows(KEPT_BYTES);
    private final List<RowCopies.Copy> copies = new ArrayList<>();

    void clear() {
        rows.clear();
        copies.clear();
    }

    EncodedRows rows() {
        return rows;
    }

    /// The caller makes these before it writes the rows.
    List<RowCopies.Copy> copies() {
        return copies;
    }

    @Override
    public void put(Table table, byte[] key, byte[] value) {
        put(table, key, 0, key.length, value, 0, value.length);
    }

    @Override
    public void put(Table table, byte[] key, int keyAt, int keyBytes, byte[] value, int valueAt, int valueBytes) {
        rows.add(EncodedRows.PUT, table, key, keyAt, keyBytes, value, valueAt, valueBytes);
    }

    @Override
    public void copyToHistory(byte[] key, byte[] historyKey) {
        copies.add(new RowCopies.Copy(key, historyKey));
    }

    @Override
    public void delete(Table table, byte[] key) {
        rows.add(EncodedRows.DELETE, table, key, 0, key.length, NOTHING, 0, 0);
    }

    @Override
    public void deleteRange(Table table, byte[] start, byte[] end) {
        rows.add(EncodedRows.DELETE_RANGE, table, start, 0, start.length, end, 0, end.length);
    }
}
