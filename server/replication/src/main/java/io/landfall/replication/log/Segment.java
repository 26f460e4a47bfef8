package io.landfall.replication.log;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/// One file of the log, and its format. It ends where the next begins, whatever else the file holds.
///
/// ```
/// header = magic:4 version:4 base:8 salt:8 historyBefore:8 crc32c:4
/// block  = crc32c:4 position:8 length:4 offsetInBatch:4 bytes
/// ```
///
/// A block's checksum covers the salt and all that follows the checksum. So nothing passes for a block that is
/// misplaced, left over from the file's earlier use, or part of a client's value.
///
/// @param base the position of the file's first byte
/// @param salt random, so that two runs from the same copy of a disk never share a history
/// @param historyBefore the digest of the log before this file
record Segment(Disk.File file, long base, long salt, long historyBefore) {
    static final int HEADER_BYTES = 36;
    static final int BLOCK_HEADER_BYTES = 20;

    private static final int MAGIC = 0x4c4e444c; // "LNDL"
    private static final int FORMAT_VERSION = 1;

    /// Extends a digest of the log by a salt or a checksum.
    static long extend(long history, long value) {
        long mixed = (history ^ value) * 0x9e3779b97f4a7c15L;
        return (mixed ^ (mixed >>> 29)) + 1;
    }

    /// The digest of the log up to this file's first block.
    long historyAtStart() {
        return extend(historyBefore, salt);
    }

    void writeHeader() throws IOException {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        header.putInt(MAGIC).putInt(FORMAT_VERSION).putLong(base).putLong(salt).putLong(historyBefore);
        file.write(0, header.putInt(checksum(0, header, 0, HEADER_BYTES - 4)).flip());
    }

    /// Returns null if the header is damaged, or is not that of a file that begins at `base`.
    static @Nullable Segment readHeader(Disk.File file, long base) throws IOException {
        if (file.size() < HEADER_BYTES) {
            return null;
        }
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        file.read(0, header);
        if (header.getInt(0) != MAGIC || header.getInt(32) != checksum(0, header, 0, HEADER_BYTES - 4)) {
            return null;
        }
        if (header.getInt(4) != FORMAT_VERSION) {
            throw new UnknownFormat(header.getInt(4), FORMAT_VERSION);
        }
        return header.getLong(8) == base ? new Segment(file, base, header.getLong(16), header.getLong(24)) : null;
    }

    /// Adds a block to a batch that will be written at `batchPosition`, and returns its checksum.
    int encode(ByteBuffer batch, long batchPosition, ByteBuf bytes) {
        int at = batch.position();
        int length = bytes.readableBytes();
        batch.putInt(0).putLong(batchPosition + at).putInt(length).putInt(at);
        bytes.getBytes(bytes.readerIndex(), batch.slice(batch.position(), length));
        batch.position(batch.position() + length);
        int checksum = checksum(salt, batch, at + 4, BLOCK_HEADER_BYTES - 4 + length);
        batch.putInt(at, checksum);
        return checksum;
    }

    /// What a block's header says.
    ///
    /// @param batchPosition where its batch began. All before that was durable before this block was written.
    record Block(int length, int checksum, long batchPosition) {}

    /// Whether the bytes at that index claim to be the block at `position`.
    static boolean claimsPosition(ByteBuffer bytes, int at, long position) {
        return bytes.limit() - at >= BLOCK_HEADER_BYTES && bytes.getLong(at + 4) == position;
    }

    /// Returns null unless the whole block for `position` is at that index, intact.
    @Nullable
    Block decode(ByteBuffer bytes, int at, long position) {
        if (!claimsPosition(bytes, at, position)) {
            return null;
        }
        int length = bytes.getInt(at + 12);
        if (length < 0
                || length > bytes.limit() - at - BLOCK_HEADER_BYTES
                || bytes.getInt(at) != checksum(salt, bytes, at + 4, BLOCK_HEADER_BYTES - 4 + length)) {
            return null;
        }
        return new Block(length, bytes.getInt(at), position - bytes.getInt(at + 16));
    }

    byte[] readBlock(long position) throws IOException {
        long offset = position - base;
        ByteBuffer header = ByteBuffer.allocate(BLOCK_HEADER_BYTES);
        file.read(offset, header);
        int length = header.getInt(12);
        if (claimsPosition(header, 0, position) && length >= 0 && length <= file.size() - offset) {
            ByteBuffer whole = ByteBuffer.allocate(BLOCK_HEADER_BYTES + length);
            file.read(offset, whole);
            if (decode(whole, 0, position) != null) {
                byte[] bytes = new byte[length];
                whole.get(BLOCK_HEADER_BYTES, bytes);
                return bytes;
            }
        }
        throw new IOException("the log has no intact block at position " + position);
    }

    /// Fails unless intact blocks follow each other from that position, for about that many bytes or up to the limit.
    /// Returns the position after them.
    long checkBlocks(long from, long limit, int bytes) throws IOException {
        ByteBuffer piece = ByteBuffer.allocate((int) Math.min(bytes, limit - from));
        file.read(from - base, piece);
        long position = from;
        while (position < from + piece.limit()) {
            Block block = decode(piece, (int) (position - from), position);
            // The last block may reach beyond the piece.
            position += BLOCK_HEADER_BYTES + (block == null ? readBlock(position).length : block.length());
        }
        return position;
    }

    private static int checksum(long salt, ByteBuffer bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(8).putLong(salt).array());
        crc.update(bytes.slice(offset, length));
        return (int) crc.getValue();
    }
}
