package io.landfall.core.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/// Writes the one binary form that messages, log entries and rows share. [Decoder] reads it.
public final class Encoder {
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    static final VarHandle LOW_FIRST = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /// In each byte of a number, the bit which says that another follows.
    static final long MORE_BITS = 0x8080808080808080L;

    private static final int MAX_NUMBER_BYTES = 10;
    private static final int FIRST_BUFFER_BYTES = 64;
    private static final int KEPT_BUFFER_BYTES = 64 << 10;

    private byte[] buffer;
    private int size;

    public Encoder() {
        this(FIRST_BUFFER_BYTES);
    }

    public Encoder(int capacity) {
        buffer = new byte[capacity];
    }

    /// Short when small and not negative.
    public Encoder number(long value) {
        int at = size;
        // Most have one byte, and that case is short enough to be inlined everywhere.
        if ((value & ~0x7FL) == 0 && at < buffer.length) {
            buffer[at] = (byte) value;
            size = at + 1;
        } else {
            longNumber(value);
        }
        return this;
    }

    private void longNumber(long value) {
        reserve(MAX_NUMBER_BYTES);
        // Spreads the lowest 56 bits over eight bytes, with no branch that depends on how many are needed.
        long word = (value & 0x000000000FFFFFFFL) | (value & 0x00FFFFFFF0000000L) << 4;
        word = (word & 0x00003FFF00003FFFL) | (word & 0x0FFFC0000FFFC000L) << 2;
        word = (word & 0x007F007F007F007FL) | (word & 0x3F803F803F803F80L) << 1;
        int followed = Math.min(Long.BYTES, (Long.SIZE - 1 - Long.numberOfLeadingZeros(value | 1)) / 7);
        if (followed < Long.BYTES) {
            LOW_FIRST.set(buffer, size, word | (MORE_BITS & ((1L << (Byte.SIZE * followed)) - 1)));
            size += followed + 1;
            return;
        }
        LOW_FIRST.set(buffer, size, word | MORE_BITS);
        // The highest bit serves as its own sign that a tenth byte follows.
        buffer[size + Long.BYTES] = (byte) (value >>> 56);
        buffer[size + Long.BYTES + 1] = 1;
        size += value < 0 ? MAX_NUMBER_BYTES : MAX_NUMBER_BYTES - 1;
    }

    /// Short when near zero.
    public Encoder signed(long value) {
        return number((value << 1) ^ (value >> 63));
    }

    /// Eight bytes, which sort as the numbers do.
    public Encoder fixed(long value) {
        reserve(Long.BYTES);
        LONGS.set(buffer, size, value);
        size += Long.BYTES;
        return this;
    }

    /// Four bytes, for a number that is as likely to be large as small.
    public Encoder fixedInt(int value) {
        reserve(Integer.BYTES);
        INTS.set(buffer, size, value);
        size += Integer.BYTES;
        return this;
    }

    public Encoder flag(boolean value) {
        return number(value ? 1 : 0);
    }

    public Encoder choice(Numbered kind) {
        return number(kind.number());
    }

    public Encoder array(byte[] value) {
        return number(value.length).raw(value, 0, value.length);
    }

    public Encoder bytes(Bytes value) {
        return array(value.array());
    }

    public Encoder text(String value) {
        return array(value.getBytes(UTF_8));
    }

    public <T> Encoder list(Collection<T> items, BiConsumer<? super T, Encoder> writer) {
        number(items.size());
        for (T item : items) {
            writer.accept(item, this);
        }
        return this;
    }

    public <T> Encoder optional(@Nullable T item, BiConsumer<? super T, Encoder> writer) {
        flag(item != null);
        if (item != null) {
            writer.accept(item, this);
        }
        return this;
    }

    public Encoder integers(Collection<Integer> values) {
        return list(values, (value, out) -> out.number(value));
    }

    /// Without a length.
    public Encoder raw(byte[] source, int offset, int length) {
        reserve(length);
        System.arraycopy(source, offset, buffer, size, length);
        size += length;
        return this;
    }

    /// What the decoder has yet to read, without a length.
    public Encoder rest(Decoder source) {
        return raw(source.buffer(), source.position(), source.remaining());
    }

    public int size() {
        return size;
    }

    /// The first [#size] bytes are the content, until the next write.
    public byte[] buffer() {
        return buffer;
    }

    public byte[] toArray() {
        return Arrays.copyOf(buffer, size);
    }

    /// Empties it for reuse.
    public Encoder clear() {
        size = 0;
        return this;
    }

    /// Empties one that lives long. It lets go of a buffer that has grown large, or one big write would pin it.
    public void recycle() {
        size = 0;
        if (buffer.length > KEPT_BUFFER_BYTES) {
            buffer = new byte[FIRST_BUFFER_BYTES];
        }
    }

    /// Empties one of which each group has its own. Even a modest buffer is too much to keep for thousands of groups.
    public void release() {
        size = 0;
        if (buffer.length > FIRST_BUFFER_BYTES) {
            buffer = new byte[FIRST_BUFFER_BYTES];
        }
    }

    private void reserve(int more) {
        if (buffer.length - size < more) {
            buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, size + more));
        }
    }
}
