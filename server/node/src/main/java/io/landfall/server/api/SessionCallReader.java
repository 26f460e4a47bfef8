package io.landfall.server.api;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.landfall.api.Call;
import io.landfall.api.Calls;
import io.landfall.server.calls.ClientCall;
import io.landfall.server.common.ApiException;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Steps through one message of a session, so that each call can be measured before it is decoded, and none need be
/// decoded before its turn. Whatever is malformed is an [ApiException].
final class SessionCallReader {
    private static final int CALL_TAG = Calls.CALLS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int LINGER_TAG = Calls.LINGER_MICROS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;

    private final byte[] bytes;
    private final CodedInputStream in;
    private int offset;
    private int length;
    private long lingerMicros;

    SessionCallReader(byte[] bytes) {
        this.bytes = bytes;
        in = CodedInputStream.newInstance(bytes);
        readLinger();
    }

    /// Known once the last call has been passed, since an encoder may put it anywhere.
    long lingerMicros() {
        return lingerMicros;
    }

    private void readLinger() {
        try {
            if (hasNext() && bytes[in.getTotalBytesRead()] == LINGER_TAG) {
                var _ = in.readTag();
                lingerMicros = Integer.toUnsignedLong(in.readUInt32());
            }
        } catch (IOException e) {
            throw ApiException.malformed(e);
        }
    }

    boolean hasNext() {
        return in.getTotalBytesRead() < bytes.length;
    }

    /// Moves to the next call, which the other methods are about.
    void next() {
        try {
            if (in.readTag() != CALL_TAG) {
                throw ApiException.invalid(
                        "a session's message has a field that this node does not know: upgrade the node");
            }
            length = in.readRawVarint32();
            offset = in.getTotalBytesRead();
            in.skipRawBytes(length);
        } catch (IOException e) {
            throw ApiException.malformed(e);
        }
        readLinger();
    }

    int length() {
        return length;
    }

    /// The call, if it is a submit or a read that is too short to be bulk, whatever is in it. Otherwise null.
    @Nullable
    ClientCall ifShort() {
        return length <= DecodedSizes.SHORT_CALL_BYTES ? ClientCall.submitOrRead(bytes, offset, length) : null;
    }

    long decodedBytes() {
        return DecodedSizes.ofProtobuf(Call.getDescriptor(), bytes, offset, length);
    }

    ClientCall decode() {
        return ClientCall.decode(bytes, offset, length);
    }

    /// So that a call can wait without keeping its whole message.
    byte[] copy() {
        return Arrays.copyOfRange(bytes, offset, offset + length);
    }

    /// The call without its request.
    Call envelope() {
        Call.Builder call = Call.newBuilder();
        CodedInputStream fields = CodedInputStream.newInstance(bytes, offset, length);
        try {
            for (int tag; (tag = fields.readTag()) != 0; ) {
                switch (tag) {
                    case Call.TAG_FIELD_NUMBER << 3 -> call.setTag(fields.readUInt64());
                    case Call.DEADLINE_MILLIS_FIELD_NUMBER << 3 -> call.setDeadlineMillis(fields.readUInt32());
                    default -> fields.skipField(tag);
                }
            }
        } catch (IOException e) {
            throw ApiException.malformed(e);
        }
        return call.build();
    }
}
