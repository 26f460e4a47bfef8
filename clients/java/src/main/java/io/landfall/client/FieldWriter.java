package io.landfall.client;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/**
 * Writes protobuf fields in one pass. The library needs each nested message's length first, and so takes an object for
 * each, and three passes over its text.
 */
final class FieldWriter {
    private static final int MOST_VARINT_BYTES = 10;

    private byte[] bytes;
    private int length;
    private boolean wellFormed = true;

    FieldWriter(int expectedBytes) {
        bytes = new byte[expectedBytes];
    }

    /** Begins a nested message. The result is for {@link #end}. */
    int begin(int field) {
        tag(field, WIRETYPE_LENGTH_DELIMITED);
        return ++length;
    }

    /** One byte was left for the length, so a longer message is moved. */
    void end(int start) {
        int size = length - start;
        int more = CodedOutputStream.computeUInt32SizeNoTag(size) - 1;
        if (more > 0) {
            makeRoom(more);
            System.arraycopy(bytes, start, bytes, start + more, size);
        }
        length = start - 1;
        varint(size);
        length += size;
    }

    void unsigned(int field, long value) {
        tag(field, WIRETYPE_VARINT);
        varint(value);
    }

    void signed(int field, long value) {
        unsigned(field, CodedOutputStream.encodeZigZag64(value));
    }

    void bytes(int field, byte[] value) {
        tag(field, WIRETYPE_LENGTH_DELIMITED);
        varint(value.length);
        makeRoom(value.length);
        System.arraycopy(value, 0, bytes, length, value.length);
        length += value.length;
    }

    void text(int field, String value) {
        wellFormed &= Unicode.isWellFormed(value);
        bytes(field, value.getBytes(UTF_8));
    }

    /** False if some text has half a surrogate pair. */
    boolean isWellFormed() {
        return wellFormed;
    }

    /** Nothing may be written afterwards. */
    ByteString finish() {
        return UnsafeByteOperations.unsafeWrap(bytes, 0, length);
    }

    /** Leaves room for a number after it. */
    private void tag(int field, int wireType) {
        makeRoom(2 * MOST_VARINT_BYTES);
        varint(field << 3 | wireType);
    }

    private void varint(long value) {
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            bytes[length++] = (byte) (rest | 0x80);
        }
        bytes[length++] = (byte) rest;
    }

    private void makeRoom(int more) {
        if (more > bytes.length - length) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(length, more), bytes.length + bytes.length / 2));
        }
    }
}
