package io.landfall.core.runtime;

import io.landfall.core.wire.Encoder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// The rows that one leader has written and the store does not have yet, as records in one buffer with an index.
///
/// Most rows are not used again before they are saved. As objects they would each be promoted by the collector, and be
/// fetched from main memory once more only to be dropped.
///
/// Invariant: the index leads from a key to its latest record. Records leave in the order in which they came.
final class WrittenRows {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

    /// A record is these four numbers, its key and its row.
    private static final int HASH = 0;

    private static final int KEY_LENGTH = 4;
    private static final int ROW_LENGTH = 8;
    private static final int IS_REUSED = 12;
    private static final int HEADER_BYTES = 13;
    private static final byte[] HEADER = new byte[HEADER_BYTES];

    /// The buffer may be half empty, and the index three quarters.
    private static final int HEAP_PER_BYTE = 2;

    private static final int INDEX_BYTES_PER_RECORD = 4 * Long.BYTES;
    private static final long[] NO_INDEX = {};

    /// How many rows' places in [RecentRows] are loaded side by side.
    private static final int LOADED_TOGETHER = 32;

    private Encoder records = new Encoder(0);

    /// The records before this offset have left, and their slots only take up room.
    private int start;

    /// How many bytes have been cut from the front of the buffer.
    private long cutBytes;

    private int count;

    /// Open addressing, at most half full. A slot is a record's hash and its offset plus one, or 0.
    private long[] index = NO_INDEX;

    private int usedSlots;

    /// Where the next record will start, counting all that were ever added.
    long end() {
        return cutBytes + records.size();
    }

    /// The row must be [CachedRow#isOnlyItsBytes]. Returns about how much heap it takes here.
    int add(CachedRow row) {
        int at = records.size();
        byte[] key = row.key.array();
        row.encode(records.raw(HEADER, 0, HEADER_BYTES).raw(key, 0, key.length));
        byte[] bytes = records.buffer();
        INTS.set(bytes, at + HASH, row.hash);
        INTS.set(bytes, at + KEY_LENGTH, key.length);
        INTS.set(bytes, at + ROW_LENGTH, records.size() - at - HEADER_BYTES - key.length);
        bytes[at + IS_REUSED] = (byte) (row.isReused ? 1 : 0);
        count++;
        if (2 * (usedSlots + 1) > index.length) {
            reindex(count);
        } else {
            enter(at);
        }
        return HEAP_PER_BYTE * (records.size() - at) + INDEX_BYTES_PER_RECORD;
    }

    /// A copy of the key's latest row, or null.
    byte @Nullable [] get(byte[] key, int hash) {
        int at = count == 0 ? -1 : (int) index[slotOf(hash, key, 0, key.length)] - 1;
        return at < 0 ? null : Arrays.copyOfRange(records.buffer(), at + HEADER_BYTES + key.length, after(at));
    }

    /// Hands the records before an [#end] over to the cache, oldest first.
    void moveTo(RecentRows.Scope recent, long through) {
        int before = count;
        int stop = (int) (through - cutBytes);
        byte[] bytes = records.buffer();
        while (start < stop) {
            int batchEnd = start;
            for (int rows = 0; rows < LOADED_TOGETHER && batchEnd < stop; rows++) {
                recent.prefetch(number(batchEnd, HASH));
                batchEnd = after(batchEnd);
            }
            for (; start < batchEnd; start = after(start)) {
                recent.put(
                        number(start, HASH),
                        bytes,
                        start + HEADER_BYTES,
                        number(start, KEY_LENGTH),
                        number(start, ROW_LENGTH),
                        bytes[start + IS_REUSED] != 0);
                count--;
            }
        }
        if (start > records.size() - start) {
            cutFront(before);
        }
    }

    void shrink() {
        if (count == 0 && index.length > 0) {
            cutBytes = end();
            start = 0;
            records = new Encoder(0);
            index = NO_INDEX;
            usedSlots = 0;
        }
    }

    /// Keeps room for as many records as there have just been, since as many will come before the next save.
    private void cutFront(int recordsBefore) {
        byte[] bytes = records.buffer();
        int size = records.size();
        records = bytes.length > 4L * size ? new Encoder(2 * size) : records.clear();
        records.raw(bytes, start, size - start);
        cutBytes += start;
        start = 0;
        reindex(recordsBefore);
    }

    private void reindex(int roomFor) {
        int slots = 8 * Integer.highestOneBit(Math.max(1, roomFor - roomFor / 3));
        if (slots == index.length) {
            Arrays.fill(index, 0);
        } else {
            index = new long[slots];
        }
        usedSlots = 0;
        for (int at = start; at < records.size(); at = after(at)) {
            enter(at);
        }
    }

    private void enter(int at) {
        int hash = number(at, HASH);
        int slot = slotOf(hash, records.buffer(), at + HEADER_BYTES, number(at, KEY_LENGTH));
        usedSlots += index[slot] == 0 ? 1 : 0;
        index[slot] = (long) hash << Integer.SIZE | (at + 1);
    }

    /// The slot of the key's record, or the free one where it belongs.
    private int slotOf(int hash, byte[] key, int keyAt, int keyBytes) {
        for (int slot = hash & (index.length - 1); ; slot = (slot + 1) & (index.length - 1)) {
            long entry = index[slot];
            if (entry == 0 || (entry >> Integer.SIZE == hash && hasKey((int) entry - 1, key, keyAt, keyBytes))) {
                return slot;
            }
        }
    }

    private boolean hasKey(int at, byte[] key, int keyAt, int keyBytes) {
        int ownAt = at + HEADER_BYTES;
        return at >= start
                && Arrays.equals(records.buffer(), ownAt, ownAt + number(at, KEY_LENGTH), key, keyAt, keyAt + keyBytes);
    }

    private int after(int at) {
        return at + HEADER_BYTES + number(at, KEY_LENGTH) + number(at, ROW_LENGTH);
    }

    private int number(int at, int field) {
        return (int) INTS.get(records.buffer(), at + field);
    }
}
