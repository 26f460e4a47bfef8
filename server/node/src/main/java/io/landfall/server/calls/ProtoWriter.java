package io.landfall.server.calls;

import static io.landfall.server.calls.ProtoReader.FIELD;
import static io.landfall.server.calls.ProtoReader.SIZED;
import static io.landfall.server.calls.ProtoReader.VARINT;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.landfall.core.wire.Encoder;

/// Writes a protobuf message field by field, with no object for it. An [Encoder]'s numbers and arrays are protobuf's.
final class ProtoWriter {
    private static final int KEPT_BYTES = 16 << 10;

    private final Encoder kept = new Encoder();
    private Encoder out = kept;

    /// Call before writing. A large message gets a buffer of its own, and so is not copied as it grows or is taken.
    void expectAtMost(int bytes) {
        out = bytes > KEPT_BYTES ? new Encoder(bytes) : kept;
    }

    /// Leaves out a zero, as protobuf does with a field that has no presence.
    ProtoWriter number(int field, long value) {
        if (value != 0) {
            out.number(field << FIELD | VARINT).number(value);
        }
        return this;
    }

    ProtoWriter flag(int field, boolean value) {
        return number(field, value ? 1 : 0);
    }

    /// For a `sint64` that has presence.
    ProtoWriter signed(int field, long value) {
        out.number(field << FIELD | VARINT).signed(value);
        return this;
    }

    ProtoWriter bytes(int field, byte[] value) {
        out.number(field << FIELD | SIZED).array(value);
        return this;
    }

    ProtoWriter bytesUnlessEmpty(int field, byte[] value) {
        return value.length == 0 ? this : bytes(field, value);
    }

    /// Starts a nested message, and returns what [#end] needs.
    int begin(int field) {
        return out.number(field << FIELD | SIZED).number(0).size();
    }

    /// One byte was left for the length, so a message of 128 bytes or more moves up.
    void end(int start) {
        int length = out.size() - start;
        int more = CodedOutputStream.computeUInt32SizeNoTag(length) - 1;
        for (int i = 0; i < more; i++) {
            out.number(0);
        }
        byte[] buffer = out.buffer();
        if (more > 0) {
            System.arraycopy(buffer, start, buffer, start + more, length);
        }
        for (int i = 0; i <= more; i++) {
            buffer[start - 1 + i] = (byte) ((length >>> 7 * i & 0x7F) | (i < more ? 0x80 : 0));
        }
    }

    /// Returns the message, and is then empty.
    ByteString take() {
        Encoder full = out;
        out = kept;
        if (!full.equals(kept)) {
            // An answer that waits is charged for twice its size, and no more.
            return full.size() < full.buffer().length / 2
                    ? ByteString.copyFrom(full.buffer(), 0, full.size())
                    : UnsafeByteOperations.unsafeWrap(full.buffer(), 0, full.size());
        }
        ByteString message = ByteString.copyFrom(kept.buffer(), 0, kept.size());
        kept.recycle();
        return message;
    }
}
