package io.landfall.client;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.landfall.api.Call;
import io.landfall.api.Calls;
import io.landfall.api.Finish;
import io.landfall.api.Transaction;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds one {@link Calls} message from requests that are already encoded. The thread that made a request encodes it
 * while it is still in that core's cache, and the link's thread only puts each copy's tag and deadline before it.
 * Protobuf reads concatenated fields as one message.
 */
final class EncodedCalls {
    static final MethodDescriptor.Marshaller<byte[]> MARSHALLER = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] message) {
            return new Stream(message);
        }

        @Override
        public byte[] parse(InputStream message) {
            throw new UnsupportedOperationException("A client only sends calls.");
        }
    };

    /** Lets gRPC copy the message straight into its own buffers. */
    private static final class Stream extends ByteArrayInputStream implements Drainable, KnownLength {
        Stream(byte[] message) {
            super(message);
        }

        @Override
        public int drainTo(OutputStream target) throws IOException {
            return (int) transferTo(target);
        }
    }

    private record Copy(long tag, int deadlineMillis, byte[] request) {
        int length() {
            return CodedOutputStream.computeUInt64Size(Call.TAG_FIELD_NUMBER, tag)
                    + CodedOutputStream.computeUInt32Size(Call.DEADLINE_MILLIS_FIELD_NUMBER, deadlineMillis)
                    + request.length;
        }
    }

    private final List<Copy> copies = new ArrayList<>();
    private final int lingerMicros;
    private int length;

    EncodedCalls(long lingerNanos) {
        lingerMicros = (int) Math.max(0, Math.min(lingerNanos / 1_000, Integer.MAX_VALUE));
        length = CodedOutputStream.computeUInt32Size(Calls.LINGER_MICROS_FIELD_NUMBER, lingerMicros);
    }

    /** A {@link Call} with a finish, whose transaction is completed by those parts. */
    static byte[] finish(Call call, EncodedParts parts) {
        Transaction terms = call.getTransact().getTransaction();
        Finish bare = call.getTransact().toBuilder().clearTransaction().build();
        int inner = terms.getSerializedSize() + parts.fields().size();
        int outer = bare.getSerializedSize()
                + CodedOutputStream.computeUInt32Size(Finish.TRANSACTION_FIELD_NUMBER, inner)
                + inner;
        byte[] encoded = new byte
                [CodedOutputStream.computeBoolSize(Call.BEGUN_FIELD_NUMBER, call.getBegun())
                        + CodedOutputStream.computeUInt32Size(Call.TRANSACT_FIELD_NUMBER, outer)
                        + outer];
        CodedOutputStream out = CodedOutputStream.newInstance(encoded);
        try {
            out.writeBool(Call.BEGUN_FIELD_NUMBER, call.getBegun());
            out.writeTag(Call.TRANSACT_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            out.writeUInt32NoTag(outer);
            bare.writeTo(out);
            out.writeTag(Finish.TRANSACTION_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            out.writeUInt32NoTag(inner);
            terms.writeTo(out);
            out.writeRawBytes(parts.fields());
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return encoded;
    }

    /** @param request a {@link Call} without its tag and deadline */
    void add(long tag, int deadlineMillis, byte[] request) {
        Copy copy = new Copy(tag, deadlineMillis, request);
        copies.add(copy);
        length += CodedOutputStream.computeUInt32Size(Calls.CALLS_FIELD_NUMBER, copy.length()) + copy.length();
    }

    int length() {
        return length;
    }

    byte[] toByteArray() {
        byte[] message = new byte[length];
        CodedOutputStream out = CodedOutputStream.newInstance(message);
        try {
            out.writeUInt32(Calls.LINGER_MICROS_FIELD_NUMBER, lingerMicros);
            for (Copy copy : copies) {
                out.writeTag(Calls.CALLS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
                out.writeUInt32NoTag(copy.length());
                out.writeUInt64(Call.TAG_FIELD_NUMBER, copy.tag);
                out.writeUInt32(Call.DEADLINE_MILLIS_FIELD_NUMBER, copy.deadlineMillis);
                out.writeRawBytes(copy.request);
            }
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return message;
    }
}
