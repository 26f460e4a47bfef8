package io.landfall.backup;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/// The head of one page in a backup's files. The page's records follow it.
///
/// @param isLog whether they are changes or entries of a feed, and not rows
/// @param after for a log, the position before the first record. For rows, where the log ended when they were read
/// @param reached for a log, the position of the last record
record Frame(int group, boolean isLog, long after, long reached, int length) {
    /// With the checksum.
    static final int HEAD_BYTES = 29;

    /// A shard's open tickets are neither rows nor log, so they go under the negative of its number.
    static Frame ofOpenTickets(int shard, int length) {
        return new Frame(-shard, false, 0, 0, length);
    }

    boolean hasOpenTickets() {
        return group < 0;
    }

    ByteBuffer encode(long chain, long offset, byte[] records) {
        ByteBuffer head = ByteBuffer.allocate(HEAD_BYTES)
                .putInt(group)
                .put((byte) (isLog ? 1 : 0))
                .putLong(after)
                .putLong(reached)
                .putInt(length);
        CRC32C crc = new CRC32C();
        // So that a frame is good only in its own place, in its own chain.
        crc.update(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(chain)
                .putLong(offset)
                .flip());
        crc.update(head.array(), 0, head.position());
        crc.update(records);
        return head.putInt((int) crc.getValue()).flip();
    }

    static Frame decode(ByteBuffer head) {
        return new Frame(head.getInt(), head.get() != 0, head.getLong(), head.getLong(), head.getInt());
    }
}
