package io.landfall.storage;

import io.landfall.storage.Store.Table;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/// Tells the reader's threads of each row that the disk has given, so that a long read is not taken for one that
/// hangs.
record WatchedView(Store.View rows, StoreWorkers threads) implements Store.View {
    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        byte[] row = rows.get(table, key);
        threads.noteProgress();
        return row;
    }

    @Override
    public void scan(Table table, byte[] start, BiPredicate<byte[], byte[]> visitor) {
        rows.scan(table, start, watched(visitor));
    }

    @Override
    public void scanBack(Table table, byte[] start, byte[] end, BiPredicate<byte[], byte[]> visitor) {
        rows.scanBack(table, start, end, watched(visitor));
    }

    private BiPredicate<byte[], byte[]> watched(BiPredicate<byte[], byte[]> visitor) {
        return (key, row) -> {
            threads.noteProgress();
            return visitor.test(key, row);
        };
    }
}
