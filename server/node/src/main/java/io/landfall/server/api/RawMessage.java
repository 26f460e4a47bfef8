package io.landfall.server.api;

import static java.util.Objects.requireNonNull;

import io.grpc.Decompressor;
import io.grpc.MethodDescriptor;
import io.landfall.server.budget.Reservation;
import io.landfall.server.common.ApiException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/// A gRPC message as it is on the wire. Left to itself, gRPC would inflate and decode a request before anything could
/// be charged for it.
///
/// The bytes can be taken once, because Armeria keeps a stream's first message for as long as the stream lasts.
final class RawMessage {
    static final MethodDescriptor.Marshaller<RawMessage> MARSHALLER = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(RawMessage message) {
            return new ByteArrayInputStream(message.take());
        }

        @Override
        public RawMessage parse(InputStream message) {
            try {
                return new RawMessage(message.readNBytes(message.available()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    };

    /// Accepts gzip, and leaves it for [#inflate]. No protobuf message can begin as a gzip stream does.
    static final Decompressor LAZY_GZIP = new Decompressor() {
        @Override
        public String getMessageEncoding() {
            return "gzip";
        }

        @Override
        public InputStream decompress(InputStream compressed) {
            return compressed;
        }
    };

    private static final int SHORTEST_GZIP_BYTES = 18;

    private byte @Nullable [] bytes;

    RawMessage(byte[] bytes) {
        this.bytes = bytes;
    }

    int length() {
        return requireNonNull(bytes).length;
    }

    /// What a compressed message says that it holds. [#inflate] holds it to that.
    long inflatedLength() {
        byte[] all = requireNonNull(bytes);
        return isCompressed(all)
                ? Integer.toUnsignedLong(
                        ByteBuffer.wrap(all).order(ByteOrder.LITTLE_ENDIAN).getInt(all.length - Integer.BYTES))
                : all.length;
    }

    /// Takes the message, and charges for what inflating it adds. Throws an [ApiException].
    byte[] inflate(Reservation memory) {
        long length = inflatedLength();
        byte[] received = take();
        if (!isCompressed(received)) {
            return received;
        }
        if (length > ApiServer.MOST_REQUEST_BYTES) {
            throw Failures.tooLarge();
        }
        if (!memory.tryGrow(length)) {
            throw Failures.noRoom();
        }
        try (InputStream gzip = new GZIPInputStream(new ByteArrayInputStream(received))) {
            byte[] inflated = new byte[(int) length];
            if (gzip.readNBytes(inflated, 0, inflated.length) < length || gzip.read() >= 0) {
                throw new IOException("its length is not the one that it states");
            }
            return inflated;
        } catch (IOException e) {
            throw ApiException.malformed(e);
        }
    }

    private byte[] take() {
        byte[] taken = requireNonNull(bytes);
        bytes = null;
        return taken;
    }

    private static boolean isCompressed(byte[] message) {
        return message.length >= SHORTEST_GZIP_BYTES && message[0] == 0x1F && message[1] == (byte) 0x8B;
    }
}
