package io.landfall.replication.net;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/// The wire format. A connection carries frames from the node that opened it: a [Hello], which a token may follow,
/// and then messages. An empty frame is a ping. Replies travel back, and among them may be frames, whose first bit is
/// set.
///
/// ```
/// frame   = length:4 crc32c:4 body
/// message = channel:1 key:4 length:4 bytes
/// ```
final class Frames {
    static final int HEADER_BYTES = 8;
    static final int MAX_MESSAGE_BYTES = 16 << 20;
    /// No message is added to a frame of this size.
    static final int FULL_BYTES = 1 << 20;

    private static final int BACKWARDS = 0x80;
    private static final int MESSAGE_HEADER_BYTES = 9;
    static final int MAX_BODY_BYTES = FULL_BYTES + MESSAGE_HEADER_BYTES + MAX_MESSAGE_BYTES;

    private static final Network.Channel[] CHANNELS = Network.Channel.values();

    interface MessageVisitor {
        void visit(Network.Channel channel, int key, int offset, int length);
    }

    private Frames() {}

    /// Starts a frame in an empty buffer.
    static ByteBuf begin(ByteBuf buffer) {
        return buffer.writeZero(HEADER_BYTES);
    }

    /// Returns false, and adds nothing, if the message is too large.
    static boolean add(ByteBuf frame, Network.Channel channel, int key, Consumer<ByteBuf> writer) {
        int start = frame.writerIndex();
        writer.accept(frame.writeByte(channel.number()).writeInt(key).writeInt(0));
        int length = frame.writerIndex() - start - MESSAGE_HEADER_BYTES;
        if (length > MAX_MESSAGE_BYTES) {
            frame.writerIndex(start).capacity(start); // A waiting frame is charged for its capacity.
            return false;
        }
        frame.setInt(start + 5, length);
        return true;
    }

    static ByteBuf seal(ByteBuf frame) {
        int length = frame.writerIndex() - HEADER_BYTES;
        return frame.setInt(0, length).setInt(4, checksum(frame, HEADER_BYTES, length));
    }

    /// Tells a sealed frame from the replies that it travels among.
    static ByteBuf markBackwards(ByteBuf frame) {
        return frame.setByte(0, frame.getByte(0) | BACKWARDS);
    }

    /// Says whether a marked frame comes next, and takes the mark off.
    static boolean unmarkBackwards(ByteBuf stream) {
        int first = stream.getUnsignedByte(stream.readerIndex());
        stream.setByte(stream.readerIndex(), first & ~BACKWARDS);
        return first >= BACKWARDS;
    }

    /// Consumes one frame and returns a view of its body, or returns null if it has not all arrived.
    static @Nullable ByteBuf readBody(ByteBuf stream, int maxBytes) {
        if (stream.readableBytes() < HEADER_BYTES) {
            return null;
        }
        int start = stream.readerIndex();
        int length = stream.getInt(start);
        if (length < 0 || length > maxBytes) {
            throw new CorruptedFrameException("a frame claims to hold " + length + " bytes");
        }
        if (stream.readableBytes() < HEADER_BYTES + length) {
            return null;
        }
        if (stream.getInt(start + 4) != checksum(stream, start + HEADER_BYTES, length)) {
            throw new CorruptedFrameException("a frame's checksum is wrong");
        }
        return stream.skipBytes(HEADER_BYTES).readSlice(length);
    }

    /// Leaves the buffer's indexes alone, so several threads may visit one body.
    static void forEachMessage(ByteBuf body, MessageVisitor visitor) {
        int end = body.writerIndex();
        int at = body.readerIndex();
        while (at < end) {
            if (end - at < MESSAGE_HEADER_BYTES) {
                throw new CorruptedFrameException("a frame ends inside a message's header");
            }
            Network.Channel channel = ByteKind.find(CHANNELS, body.getUnsignedByte(at));
            int length = body.getInt(at + 5);
            int offset = at + MESSAGE_HEADER_BYTES;
            if (channel == null || length < 0 || length > end - offset) {
                throw new CorruptedFrameException("a message claims channel " + channel + " and " + length + " bytes");
            }
            visitor.visit(channel, body.getInt(at + 1), offset, length);
            at = offset + length;
        }
    }

    private static int checksum(ByteBuf buffer, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(buffer.nioBuffer(offset, length));
        return (int) crc.getValue();
    }
}
