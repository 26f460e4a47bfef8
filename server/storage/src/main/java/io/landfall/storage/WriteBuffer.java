package io.landfall.storage;

import static io.landfall.storage.ChunkPool.CHUNK_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.landfall.storage.Store.Glimpse;
import io.landfall.storage.Store.Table;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/// One group's whole writes that RocksDB has yet to be given, as [EncodedRows] that run on from chunk to chunk.
///
/// Writing only appends. The keys are indexed once somebody looks one up, as mostly only a leader does.
///
/// One thread at a time may change it, while any look keys up.
final class WriteBuffer {
    /// The most that a glimpse indexes or copies, since it runs on a loop.
    private static final int GLIMPSED_BYTES = Database.BUFFERED_ROW_BYTES;

    /// The head of the row that a thread is looking at.
    private static final ThreadLocal<EncodedRows> HEAD = ThreadLocal.withInitial(() -> new EncodedRows(8 << 10));

    private final ChunkPool pool;

    /// Guards all that follows. The thread that changes them may read them without it.
    private final Lock lock = new ReentrantLock();

    private final List<MemorySegment> chunks = new ArrayList<>();
    private volatile int size;

    /// If there is one, it has every change to [Table#KEYS].
    private @Nullable RowIndex index;

    private boolean wasLookedUp;
    private volatile boolean holdsDeletion;
    private long displacedBytes;

    WriteBuffer(ChunkPool pool) {
        this.pool = pool;
    }

    int size() {
        return size;
    }

    boolean hasIndex() {
        lock.lock();
        try {
            return index != null;
        } finally {
            lock.unlock();
        }
    }

    /// Whether it deletes any key or history, or displaces a row.
    boolean holdsDeletion() {
        return holdsDeletion;
    }

    /// For the thread that may change it. See [BatchWriter#write].
    long displacedBytes() {
        return displacedBytes;
    }

    /// Says whether it could. It cannot without room in the pool, nor if the write deletes a range outside the history,
    /// which neither the index nor the sorting would heed.
    boolean append(EncodedRows write, long displaced) {
        boolean deletes = displaced > 0;
        for (int row = 0; row < write.size(); row = write.next(row)) {
            if (write.kind(row) == EncodedRows.DELETE_RANGE && write.table(row) != Table.HISTORY) {
                return false;
            }
            deletes |= write.kind(row) != EncodedRows.PUT && write.table(row) != Table.STATE;
        }
        lock.lock();
        try {
            int start = size;
            int lacking = Math.ceilDiv(start + write.size(), CHUNK_BYTES) - chunks.size();
            if (lacking > 0 && !pool.take(lacking, chunks)) {
                return false;
            }
            for (int done = 0, piece; done < write.size(); done += piece) {
                int at = (start + done) % CHUNK_BYTES;
                piece = Math.min(write.size() - done, CHUNK_BYTES - at);
                MemorySegment.copy(write.bytes(), done, chunks.get((start + done) / CHUNK_BYTES), JAVA_BYTE, at, piece);
            }
            for (int row = 0; index != null && row < write.size(); row = write.next(row)) {
                index(index, write, row, start + row);
            }
            size = start + write.size();
            holdsDeletion |= deletes;
            displacedBytes += displaced;
            return true;
        } finally {
            lock.unlock();
        }
    }

    /// For the thread that may change it.
    void copyTo(EncodedRows rows) {
        read(0, size, rows);
    }

    /// Call once RocksDB has the rows, so that a lookup which misses them here finds them there.
    void clear() {
        lock.lock();
        try {
            pool.giveBack(chunks);
            chunks.clear();
            size = 0;
            holdsDeletion = false;
            displacedBytes = 0;
            if (index == null || !wasLookedUp) {
                index = null;
            } else if (index.isOversized()) {
                index = new RowIndex();
            } else {
                index.clear();
            }
            wasLookedUp = false;
        } finally {
            lock.unlock();
        }
    }

    /// The last change to a key of [Table#KEYS], or null if there is none here.
    @Nullable
    Glimpse find(byte[] key) {
        if (size == 0) {
            return null;
        }
        lock.lock();
        try {
            return search(key, Integer.MAX_VALUE);
        } finally {
            lock.unlock();
        }
    }

    /// The same, or [Glimpse#UNKNOWN] if that would take long.
    @Nullable
    Glimpse glimpse(byte[] key) {
        if (size == 0) {
            return null;
        } else if (!lock.tryLock()) {
            return Glimpse.UNKNOWN;
        }
        try {
            return index == null && size > GLIMPSED_BYTES ? Glimpse.UNKNOWN : search(key, GLIMPSED_BYTES);
        } finally {
            lock.unlock();
        }
    }

    private @Nullable Glimpse search(byte[] key, int mostBytes) {
        wasLookedUp = true;
        RowIndex keys = index == null ? indexAll() : index;
        int entry = keys.newest((int) KeyFilter.hash(key, 0, key.length));
        for (; entry != RowIndex.NONE; entry = keys.older(entry)) {
            int place = keys.place(entry);
            EncodedRows head = head(place);
            if (!Arrays.equals(head.bytes(), head.keyAt(0), head.valueAt(0), key, 0, key.length)) {
                continue;
            } else if (head.kind(0) == EncodedRows.DELETE) {
                return Glimpse.ABSENT;
            } else if (head.valueBytes(0) > mostBytes) {
                return Glimpse.UNKNOWN;
            }
            byte[] value = new byte[head.valueBytes(0)];
            read(place + head.valueAt(0), value, 0, value.length);
            return new Glimpse(true, value);
        }
        return null;
    }

    private RowIndex indexAll() {
        RowIndex keys = new RowIndex();
        for (int place = 0; place < size; ) {
            EncodedRows head = head(place);
            index(keys, head, 0, place);
            place += head.next(0);
        }
        index = keys;
        return keys;
    }

    private static void index(RowIndex keys, EncodedRows rows, int row, int place) {
        if (rows.table(row) == Table.KEYS) {
            keys.add((int) KeyFilter.hash(rows.bytes(), rows.keyAt(row), rows.keyBytes(row)), place);
        }
    }

    /// The change at that place, without its value. Valid until this thread's next call.
    private EncodedRows head(int place) {
        EncodedRows head = HEAD.get();
        head.clear();
        read(place, EncodedRows.HEADER_BYTES, head);
        read(place + head.keyAt(0), head.keyBytes(0), head);
        return head;
    }

    private void read(int place, int length, EncodedRows into) {
        int at = into.extend(length);
        read(place, into.bytes(), at, length);
    }

    private void read(int place, byte[] into, int intoAt, int length) {
        for (int done = 0, piece; done < length; done += piece) {
            int at = (place + done) % CHUNK_BYTES;
            piece = Math.min(length - done, CHUNK_BYTES - at);
            MemorySegment.copy(chunks.get((place + done) / CHUNK_BYTES), JAVA_BYTE, at, into, intoAt + done, piece);
        }
    }
}
