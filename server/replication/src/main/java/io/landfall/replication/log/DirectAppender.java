package io.landfall.replication.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/// Writes past the page cache, which halves the CPU of a write and its sync. See `journal/direct-log.md`.
///
/// The disk takes only whole blocks. So each write begins with what its first block held before, as the page cache's
/// would, and ends with zeros.
final class DirectAppender implements Disk.Appender {
    static final int BLOCK_BYTES = 4096;

    private static final int STAGING_BYTES = 1 << 20;
    private static final byte[] ZEROS = new byte[BLOCK_BYTES];
    private static final ThreadLocal<ByteBuffer> STAGING = ThreadLocal.withInitial(
            () -> ByteBuffer.allocateDirect(STAGING_BYTES + BLOCK_BYTES - 1).alignedSlice(BLOCK_BYTES));

    private final FileChannel channel;
    /// The block that the next write begins in, up to that point.
    private final byte[] lastBlock = new byte[BLOCK_BYTES];

    private long end;

    /// Throws if the file system has no direct writes.
    DirectAppender(Path file, long offset) throws IOException {
        channel = FileChannel.open(file, CREATE, READ, WRITE, ExtendedOpenOption.DIRECT);
        end = offset;
        try {
            int held = inLastBlock();
            ByteBuffer block = STAGING.get().clear().limit(BLOCK_BYTES);
            if (held > 0) {
                block.get(0, lastBlock, 0, Math.clamp(channel.read(block, end - held), 0, held));
            }
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    @Override
    public void append(ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            int held = inLastBlock();
            int count = Math.min(bytes.remaining(), STAGING_BYTES - held);
            ByteBuffer blocks = STAGING.get().clear().put(lastBlock, 0, held);
            blocks.put(held, bytes, bytes.position(), count).position(held + count);
            blocks.put(ZEROS, 0, -blocks.position() & (BLOCK_BYTES - 1)).flip();
            while (blocks.hasRemaining()) {
                channel.write(blocks, end - held + blocks.position());
            }
            bytes.position(bytes.position() + count);
            end += count;
            blocks.get(held + count - inLastBlock(), lastBlock, 0, inLastBlock());
        }
    }

    private int inLastBlock() {
        return (int) (end % BLOCK_BYTES);
    }

    @Override
    public void sync() throws IOException {
        channel.force(false);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
