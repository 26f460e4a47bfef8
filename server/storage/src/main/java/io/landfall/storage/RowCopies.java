package io.landfall.storage;

import io.landfall.storage.Store.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/// Carries out a write's calls of [Store.Writer#copyToHistory], before the rest of that write.
///
/// The rows may be on the disk, so several threads read them side by side. They may also be far larger than the write
/// that asked for them, so each thread writes what it has read a little at a time.
final class RowCopies {
    static final int THREADS = 16;

    /// Fewer are not worth waking another thread for.
    private static final int LEAST_ROWS_A_THREAD = 32;

    private static final int WRITE_AFTER_BYTES = 256 << 10;

    record Copy(byte[] key, byte[] historyKey) {}

    private final Database database;
    private final WriteBuffers buffers;
    private final Executor threads;

    RowCopies(Database database, WriteBuffers buffers, Executor threads) {
        this.buffers = buffers;
        this.database = database;
        this.threads = threads;
    }

    /// Returns when all are written.
    void make(KeyPrefix prefix, List<Copy> copies) {
        int share = Math.max(LEAST_ROWS_A_THREAD, Math.ceilDiv(copies.size(), THREADS));
        List<CompletableFuture<Void>> others = new ArrayList<>();
        for (int from = share; from < copies.size(); from += share) {
            List<Copy> some = copies.subList(from, Math.min(copies.size(), from + share));
            others.add(CompletableFuture.runAsync(() -> makeHere(prefix, some), threads));
        }
        makeHere(prefix, copies.subList(0, Math.min(copies.size(), share)));
        others.forEach(CompletableFuture::join);
    }

    private void makeHere(KeyPrefix prefix, List<Copy> copies) {
        PendingWrite write = new PendingWrite();
        for (Copy copy : copies) {
            byte[] row = buffers.get(prefix, copy.key, length -> length);
            if (row == null) {
                String reason = "group " + prefix.group() + " failed to save: it lacks a row that it was to copy";
                throw database.fail(new StoreFailure(StoreFailure.Kind.OTHER, reason, null));
            }
            write.put(Table.HISTORY, copy.historyKey, row);
            if (write.rows().size() >= WRITE_AFTER_BYTES) {
                buffers.write(prefix.group(), write.rows());
                write.clear();
            }
        }
        buffers.write(prefix.group(), write.rows());
    }
}
