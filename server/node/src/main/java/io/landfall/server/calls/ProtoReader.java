package io.landfall.server.calls;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.WireFormat;
import io.landfall.core.wire.Bytes;
import io.landfall.server.common.ApiException;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/// Goes through the fields of an encoded protobuf message, and leaves strings where they are.
///
/// A tag is a field's number shifted by [#FIELD], and one of the wire types here. A caller that reads a field again
/// over what it has read of it gets protobuf's rule for repeats: the last value counts, and messages merge.
final class ProtoReader {
    static final int FIELD = 3;
    static final int VARINT = WireFormat.WIRETYPE_VARINT;
    static final int SIZED = WireFormat.WIRETYPE_LENGTH_DELIMITED;
    static final int FIXED32 = WireFormat.WIRETYPE_FIXED32;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final long HIGH_BITS = 0x8080808080808080L;

    final byte[] bytes;
    final CodedInputStream in;

    /// Where the string or bytes that were read last lie.
    int at;

    int length;

    ProtoReader(byte[] bytes) {
        this.bytes = bytes;
        in = CodedInputStream.newInstance(bytes);
    }

    /// Goes into a nested message, and returns what [#leave] needs.
    int enter() throws IOException {
        return in.pushLimit(in.readRawVarint32());
    }

    void leave(int outer) {
        in.popLimit(outer);
    }

    ProtoReader binary() throws IOException {
        length = in.readRawVarint32();
        at = in.getTotalBytesRead();
        in.skipRawBytes(length);
        return this;
    }

    ProtoReader text() throws IOException {
        binary();
        int next = at;
        int end = at + length;
        while (end - next >= Long.BYTES && ((long) LONGS.get(bytes, next) & HIGH_BITS) == 0) {
            next += Long.BYTES;
        }
        if (!Utf8.isWellFormed(bytes, next, end - next)) {
            throw new IOException("Protocol message had invalid UTF-8.");
        }
        return this;
    }

    Bytes toBytes() {
        return new Bytes(Arrays.copyOfRange(bytes, at, at + length));
    }

    String toText() {
        return new String(bytes, at, length, UTF_8);
    }

    /// As for protobuf, a known number with another wire type is an unknown field.
    static ApiException unknown(int tag, Descriptor type) {
        return UnknownFields.unknownField(WireFormat.getTagFieldNumber(tag), type);
    }
}
