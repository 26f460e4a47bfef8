package io.landfall.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/// Sorts keys as unsigned bytes, four bytes at a time, by sorting numbers that hold those bytes and the key's index.
///
/// A comparator follows two references and compares a shared prefix again for each of `n log n` steps. This reads each
/// key only as far as it takes to tell it from the others.
final class KeyOrder {
    private static final VarHandle DIGITS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int DIGIT_BYTES = Integer.BYTES;
    private static final int LENGTH_BITS = 3;
    private static final int INDEX_BITS = Long.SIZE - 1 - Integer.SIZE - LENGTH_BITS;
    private static final long INDEX_MASK = (1L << INDEX_BITS) - 1;

    /// Marks a key that is given again later.
    private static final long REPEATED = -1;

    private final byte[] bytes;
    private final int[] starts;
    private final int[] lengths;

    private KeyOrder(byte[] bytes, int[] starts, int[] lengths) {
        this.bytes = bytes;
        this.starts = starts;
        this.lengths = lengths;
    }

    /// The indexes of keys that lie in one array, in the order of the keys. Of equal keys, only the last is included.
    static int[] of(byte[] bytes, int[] starts, int[] lengths, int keys) {
        long[] order = new long[keys];
        Arrays.setAll(order, index -> index);
        new KeyOrder(bytes, starts, lengths).sort(order, 0, order.length, 0);
        int[] indexes = new int[order.length];
        int count = 0;
        for (long entry : order) {
            if (entry != REPEATED) {
                indexes[count++] = (int) (entry & INDEX_MASK);
            }
        }
        return Arrays.copyOf(indexes, count);
    }

    /// The keys in the range agree in their first `depth` bytes.
    private void sort(long[] order, int from, int to, int depth) {
        for (int i = from; i < to; i++) {
            int index = (int) (order[i] & INDEX_MASK);
            order[i] = digit(index, depth) << INDEX_BITS | index;
        }
        Arrays.sort(order, from, to);
        for (int start = from, end; start < to; start = end) {
            long digit = order[start] >>> INDEX_BITS;
            end = start + 1;
            while (end < to && order[end] >>> INDEX_BITS == digit) {
                end++;
            }
            if (end - start > 1 && (digit & ((1 << LENGTH_BITS) - 1)) == DIGIT_BYTES) {
                sort(order, start, end, depth + DIGIT_BYTES);
            } else {
                Arrays.fill(order, start, end - 1, REPEATED);
            }
        }
    }

    /// The next bytes, padded with zeros, and then how many there were. So a key sorts before those that extend it.
    private long digit(int index, int depth) {
        int length = Math.min(DIGIT_BYTES, lengths[index] - depth);
        int at = starts[index] + depth;
        long digit = 0;
        if (length == DIGIT_BYTES) {
            digit = Integer.toUnsignedLong((int) DIGITS.get(bytes, at));
        } else {
            for (int i = 0; i < DIGIT_BYTES; i++) {
                digit = digit << Byte.SIZE | (i < length ? bytes[at + i] & 0xFF : 0);
            }
        }
        return digit << LENGTH_BITS | length;
    }
}
