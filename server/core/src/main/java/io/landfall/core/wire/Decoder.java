package io.landfall.core.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Reads what an [Encoder] wrote. Anything else is [Malformed], and never allocates more than its own size allows.
public final class Decoder {
    public static final class Malformed extends RuntimeException {
        public Malformed(String message) {
            super(message);
        }
    }

    private final byte[] buffer;
    private int end;
    private int position;

    public Decoder(byte[] buffer) {
        this(buffer, buffer.length);
    }

    public Decoder(byte[] buffer, int end) {
        this(buffer, 0, end);
    }

    public Decoder(byte[] buffer, int start, int end) {
        this.buffer = buffer;
        this.position = start;
        this.end = end;
    }

    /// Another reader of what this one has yet to read.
    public Decoder copy() {
        return new Decoder(buffer, position, end);
    }

    public boolean hasMore() {
        return position < end;
    }

    public int remaining() {
        return end - position;
    }

    public int position() {
        return position;
    }

    /// Most have one byte, and that case is short enough to be inlined everywhere.
    public long number() {
        int at = position;
        if (at < end && buffer[at] >= 0) {
            position = at + 1;
            return buffer[at];
        }
        return longNumber();
    }

    private long longNumber() {
        int at = position;
        long word = buffer.length - at < Long.BYTES ? -1 : (long) Encoder.LOW_FIRST.get(buffer, at);
        long lastBits = ~word & Encoder.MORE_BITS;
        int length = Long.numberOfTrailingZeros(lastBits) / Byte.SIZE + 1;
        if (lastBits == 0 || length > end - at) {
            return numberByBytes();
        }
        position = at + length;
        // Closes the gaps between the groups of seven bits, with no branch that depends on the length.
        word &= lastBits ^ (lastBits - 1);
        word = (word & 0x007F007F007F007FL) | (word & 0x7F007F007F007F00L) >>> 1;
        word = (word & 0x00003FFF00003FFFL) | (word & 0x3FFF00003FFF0000L) >>> 2;
        return (word & 0x000000000FFFFFFFL) | (word & 0x0FFFFFFF00000000L) >>> 4;
    }

    private long numberByBytes() {
        byte[] bytes = buffer;
        int at = position;
        long value = 0;
        for (int shift = 0; shift < Long.SIZE && at < end; shift += 7) {
            byte next = bytes[at++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                position = at;
                return value;
            }
        }
        throw new Malformed(at < end ? "a number is too long" : "the data ends too soon");
    }

    /// A [#number] that fits an int and is not negative.
    public int integer() {
        long value = number();
        if (value < 0 || value > Integer.MAX_VALUE) {
            throw new Malformed("an integer is out of range");
        }
        return (int) value;
    }

    public long signed() {
        long value = number();
        return (value >>> 1) ^ -(value & 1);
    }

    public long fixed() {
        return (long) Encoder.LONGS.get(buffer, take(Long.BYTES));
    }

    public int fixedInt() {
        return (int) Encoder.INTS.get(buffer, take(Integer.BYTES));
    }

    /// Says whether the next [#number] is 0, and reads it only then.
    public boolean skipIfZero() {
        boolean isZero = position < end && buffer[position] == 0;
        position += isZero ? 1 : 0;
        return isZero;
    }

    public boolean flag() {
        return number() != 0;
    }

    public <E extends Numbered> E choice(Numbering<E> kinds) {
        int number = integer();
        E kind = kinds.find(number);
        if (kind == null) {
            throw new Malformed("unknown choice " + number);
        }
        return kind;
    }

    public byte[] array() {
        int start = take(integer());
        return Arrays.copyOfRange(buffer, start, position);
    }

    /// Returns where the skipped bytes start.
    public int skip(int bytes) {
        return take(bytes);
    }

    public void skipNumbers(int count) {
        for (int left = count; left > 0; left--) {
            var _ = number();
        }
    }

    /// Returns its length.
    public int skipArray() {
        int length = integer();
        take(length);
        return length;
    }

    /// Skips an array, and has the other decoder read its content in place. Both must be over the same buffer.
    public void enterArray(Decoder content) {
        content.position = take(integer());
        content.end = position;
    }

    /// The bytes that it reads, for copying what it has skipped.
    public byte[] buffer() {
        return buffer;
    }

    public Bytes bytes() {
        return new Bytes(array());
    }

    public String text() {
        return new String(array(), UTF_8);
    }

    public <T> List<T> list(Function<Decoder, T> reader) {
        int size = integer();
        List<T> items = new ArrayList<>(Math.min(size, end - position));
        for (int i = 0; i < size; i++) {
            items.add(reader.apply(this));
        }
        return items;
    }

    public <T> @Nullable T optional(Function<Decoder, T> reader) {
        return flag() ? reader.apply(this) : null;
    }

    public List<Integer> integers() {
        return list(Decoder::integer);
    }

    private int take(int length) {
        if (length > end - position) {
            throw new Malformed("the data ends too soon");
        }
        position += length;
        return position - length;
    }
}
