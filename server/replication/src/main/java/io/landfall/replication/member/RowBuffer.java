package io.landfall.replication.member;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/// The numbers of [ValueCodec] in a plain array, for the rows that a loop handles by the hundred thousand a second.
/// Each call of a [ByteBuf] passes through more layers than the compiler inlines.
final class RowBuffer {
    private static final int MOST_NUMBER_BYTES = 10;

    /// A larger array is given up when the buffer is cleared.
    private static final int USUAL_BYTES = 256 << 10;

    private byte[] bytes = ValueCodec.EMPTY;
    private int size;
    private int position;

    RowBuffer clear() {
        size = 0;
        position = 0;
        if (bytes.length > USUAL_BYTES) {
            bytes = ValueCodec.EMPTY;
        }
        return this;
    }

    RowBuffer write(long number) {
        byte[] out = reserve(MOST_NUMBER_BYTES);
        int at = size;
        long rest = number;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            out[at++] = (byte) (rest | 0x80);
        }
        out[at] = (byte) rest;
        size = at + 1;
        return this;
    }

    RowBuffer write(int number) {
        return write(Integer.toUnsignedLong(number));
    }

    RowBuffer write(byte[] source, int offset, int length) {
        System.arraycopy(source, offset, reserve(length), size, length);
        size += length;
        return this;
    }

    /// Leaves the source's indexes alone.
    RowBuffer write(ByteBuf source) {
        int length = source.readableBytes();
        source.getBytes(source.readerIndex(), reserve(length), size, length);
        size += length;
        return this;
    }

    boolean isReadable() {
        return position < size;
    }

    /// @throws IllegalArgumentException if it is malformed
    long readLong() {
        long value = 0;
        for (int at = position, shift = 0; at < size && shift < Long.SIZE - 1; shift += 7) {
            byte next = bytes[at++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                position = at;
                return value;
            }
        }
        throw new IllegalArgumentException("A number does not end");
    }

    int readInt() {
        return (int) readLong();
    }

    /// Returns where the skipped bytes start.
    int skip(int length) {
        if (length > size - position) {
            throw new IllegalArgumentException(length + " bytes cannot fit in " + (size - position));
        }
        position += length;
        return position - length;
    }

    int size() {
        return size;
    }

    /// Valid until the next write.
    byte[] array() {
        return bytes;
    }

    byte[] toArray() {
        return Arrays.copyOf(bytes, size);
    }

    private byte[] reserve(int more) {
        if (more > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + more));
        }
        return bytes;
    }
}
