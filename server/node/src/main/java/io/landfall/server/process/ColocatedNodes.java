package io.landfall.server.process;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.security.SecureRandom;

/// Tells a node whether others run on its machine.
///
/// Each node locks a random byte of one empty file. The lock ends with its process, however that ends.
final class ColocatedNodes implements AutoCloseable {
    private static final long BYTES = 1L << 62;

    private final FileChannel file;
    private final FileLock own;

    ColocatedNodes(Path path) throws IOException {
        file = FileChannel.open(path, CREATE, READ, WRITE, NOFOLLOW_LINKS);
        own = file.lock(new SecureRandom().nextLong(1, BYTES), 1, false);
    }

    boolean exist() throws IOException {
        return isLocked(0, own.position()) || isLocked(own.position() + 1, BYTES);
    }

    /// The probe is a shared lock, so that two nodes' probes do not see each other.
    private boolean isLocked(long from, long size) throws IOException {
        try (FileLock probe = file.tryLock(from, size, true)) {
            return probe == null;
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
