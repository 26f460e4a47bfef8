package io.landfall.replication.log;

import io.landfall.replication.log.SharedLog.BlockReader;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.zip.CRC32C;

/// Reads every intact block in one file of a log, whatever lies between them. A node must not, since it would take
/// a log with gaps for whole. This is for the operator.
public final class DamagedSegment {
    /// That of CRC32C, with its lowest bit first.
    private static final int POLYNOMIAL = 0x82f63b78;

    private DamagedSegment() {}

    /// Whether its name is a segment's, with any suffix.
    public static boolean isSegment(Path file) {
        return Segments.SEGMENT_NAME.matcher(String.valueOf(file.getFileName())).lookingAt();
    }

    /// Changes nothing. Returns how many blocks there were.
    public static int read(Path path, BlockReader reader) throws IOException {
        String name = String.valueOf(path.getFileName());
        long base = Long.parseLong(name.substring(0, 16), 16);
        try (Disk.File file = RealDisk.readOnly(path.resolveSibling(".")).open(name)) {
            ByteBuffer content = ByteBuffer.allocate((int) Math.min(file.size(), Integer.MAX_VALUE - 8));
            file.read(0, content);
            Segment headed = Segment.readHeader(file, base);
            return read(headed == null ? new Segment(file, base, findSalt(content, base), 0) : headed, content, reader);
        } catch (UnknownFormat e) {
            throw new IOException(path + " " + e.getMessage(), e);
        }
    }

    private static int read(Segment segment, ByteBuffer content, BlockReader reader) {
        int blocks = 0;
        for (int at = Segment.HEADER_BYTES; at < content.limit(); ) {
            long position = segment.base() + at;
            Segment.Block block = segment.decode(content, at, position);
            if (block == null) {
                at++;
            } else {
                at += Segment.BLOCK_HEADER_BYTES;
                reader.read(position, Unpooled.wrappedBuffer(content.array(), at, block.length()));
                at += block.length();
                blocks++;
            }
        }
        return blocks;
    }

    /// Any block checks with some salt, even a damaged one. So two must agree, or one with what the header has left.
    private static long findSalt(ByteBuffer content, long base) {
        Set<Long> seen = new HashSet<>();
        for (int at = Segment.HEADER_BYTES; at < content.limit(); at++) {
            if (Segment.claimsPosition(content, at, base + at)) {
                long end = Integer.toUnsignedLong(content.getInt(at + 12)) + at + Segment.BLOCK_HEADER_BYTES;
                if (end <= content.limit()) {
                    long salt = saltThatFits(content, at, (int) end);
                    if (!seen.add(salt)) {
                        return salt;
                    }
                }
            }
        }
        return content.limit() < Segment.HEADER_BYTES ? 0 : content.getLong(16);
    }

    /// Runs the block's checksum backwards, into the second half of a salt whose first half is zero.
    private static long saltThatFits(ByteBuffer content, int start, int end) {
        int register = ~content.getInt(start);
        for (int at = end - 1; at >= start + Integer.BYTES; at--) {
            register = unwind(register, Byte.SIZE) ^ Byte.toUnsignedInt(content.get(at));
        }
        CRC32C firstHalf = new CRC32C();
        firstHalf.update(new byte[Integer.BYTES]);
        int secondHalf = unwind(register, Integer.SIZE) ^ ~(int) firstHalf.getValue();
        return Integer.toUnsignedLong(Integer.reverseBytes(secondHalf));
    }

    private static int unwind(int register, int bits) {
        int earlier = register;
        for (int bit = 0; bit < bits; bit++) {
            earlier = earlier < 0 ? ((earlier ^ POLYNOMIAL) << 1) | 1 : earlier << 1;
        }
        return earlier;
    }
}
