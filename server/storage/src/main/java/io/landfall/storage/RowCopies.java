package io.landfall.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.storage.Store.Glimpse;
import io.landfall.storage.Store.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/// Carries out one write's calls of [Store.Writer#copyToHistory], before the rest of that write.
///
/// The rows may be on the disk, so several threads read them side by side. They may also be far larger than the
/// write that asked for them. So they are copied in rounds, each of which is short and writes only what it is
/// allowed. One round runs at a time.
final class RowCopies {
    static final int THREADS = 16;

    /// Fewer are not worth waking another thread for.
    private static final int LEAST_ROWS_A_THREAD = 32;

    private static final int WRITE_AFTER_BYTES = 256 << 10;
    private static final long MOST_ROUND_BYTES = 16 << 20;
    private static final long ROUND_NANOS = MILLISECONDS.toNanos(200);

    record Copy(byte[] key, byte[] historyKey) {}

    /// One thread's part.
    private final class Share {
        int next;
        final int end;
        long storedBytes;

        Share(int from, int end) {
            next = from;
            this.end = end;
        }

        void copy(AtomicLong allowedBytes, boolean isInItsLane) {
            PendingWrite write = new PendingWrite();
            for (long start = System.nanoTime(); next < end && copyNext(write, allowedBytes, isInItsLane); ) {
                next++;
                if (write.rows().size() >= WRITE_AFTER_BYTES) {
                    buffers.write(prefix.group(), write.rows(), 0);
                    write.clear();
                }
                if (System.nanoTime() - start > ROUND_NANOS) {
                    break;
                }
            }
            buffers.write(prefix.group(), write.rows(), 0);
        }

        private boolean copyNext(PendingWrite write, AtomicLong allowedBytes, boolean isInItsLane) {
            Copy copy = copies.get(next);
            if (!isNeeded(copy)) {
                return true;
            }
            Glimpse buffered = buffers.buffered(prefix.group(), copy.key);
            byte[] row = buffered == null ? database.get(prefix, copy.key, length -> length) : buffered.row();
            if (row == null) {
                String reason = "group " + prefix.group() + " failed to save: it lacks a row that it was to copy";
                throw database.fail(new StoreFailure(StoreFailure.Kind.OTHER, reason, null));
            }
            // A crash may have left it. To ask would slow the usual save, which never leaves its lane.
            if (isInItsLane || !database.has(Table.HISTORY, prefix, copy.historyKey)) {
                long bytes = copy.historyKey.length + row.length;
                if (allowedBytes.getAndUpdate(left -> left < bytes ? left : left - bytes) < bytes) {
                    return false;
                }
                write.put(Table.HISTORY, copy.historyKey, row);
            }
            storedBytes += buffered == null ? copy.key.length + row.length : 0;
            return true;
        }
    }

    private final Database database;
    private final WriteBuffers buffers;
    private final Executor threads;
    private final KeyPrefix prefix;
    private final List<Copy> copies;
    private final List<Share> shares = new ArrayList<>();
    private volatile byte[] neededFrom = {};

    RowCopies(Database database, WriteBuffers buffers, Executor threads, KeyPrefix prefix, List<Copy> copies) {
        this.buffers = buffers;
        this.database = database;
        this.threads = threads;
        this.prefix = prefix;
        this.copies = copies;
        int share = Math.max(LEAST_ROWS_A_THREAD, Math.ceilDiv(copies.size(), THREADS));
        for (int from = 0; from < copies.size(); from += share) {
            shares.add(new Share(from, Math.min(copies.size(), from + share)));
        }
    }

    int group() {
        return prefix.group();
    }

    /// Leaves out those that would go below this key of the history. Any thread may call.
    void skipBelow(byte[] historyKey) {
        neededFrom = historyKey;
    }

    private boolean isNeeded(Copy copy) {
        return Arrays.compareUnsigned(copy.historyKey, neededFrom) >= 0;
    }

    boolean isDone() {
        return shares.stream()
                .allMatch(
                        share -> copies.subList(share.next, share.end).stream().noneMatch(this::isNeeded));
    }

    /// What the rows that have been copied take in RocksDB. That space is dead once the write is over.
    long storedBytes() {
        return shares.stream().mapToLong(share -> share.storedBytes).sum();
    }

    /// Says whether it got any further.
    ///
    /// @param isInItsLane the caller's thread then takes a share, since a hang there is noticed
    boolean round(long mostBytes, boolean isInItsLane) {
        int before = reached();
        AtomicLong allowedBytes = new AtomicLong(Math.min(mostBytes, MOST_ROUND_BYTES));
        List<Share> left =
                shares.stream().filter(share -> share.next < share.end).toList();
        List<CompletableFuture<Void>> others = left.stream()
                .skip(isInItsLane ? 1 : 0)
                .map(share -> CompletableFuture.runAsync(() -> share.copy(allowedBytes, isInItsLane), threads))
                .toList();
        left.stream().limit(isInItsLane ? 1 : 0).forEach(share -> share.copy(allowedBytes, isInItsLane));
        others.forEach(CompletableFuture::join);
        return reached() > before;
    }

    private int reached() {
        return shares.stream().mapToInt(share -> share.next).sum();
    }
}
