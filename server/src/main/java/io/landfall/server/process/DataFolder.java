package io.landfall.server.process;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.landfall.server.Identity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// All that a node keeps, held by one process at a time.
///
/// ```
/// lock         held while a node runs
/// identity     which node of which cluster this is: a format, the node, the Charter, and a checksum of those
/// log/         the Raft log of every group
/// state/       the rows of every group
/// damaged      says that the log and the state must not be used again
/// set-aside/   the last log and state that were given up, for a person to look at
/// ```
final class DataFolder implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);
    static final int FORMAT = 2;
    private static final int HEADER_BYTES = 8;
    private static final int CHECKSUM_BYTES = 4;

    private final Path root;
    private final FileChannel lock;

    private DataFolder(Path root, FileChannel lock) {
        this.root = root;
        this.lock = lock;
    }

    static DataFolder lock(Path path) throws IOException {
        Path root = path.toAbsolutePath().normalize();
        if (Files.exists(root) && !Files.isDirectory(root)) {
            throw new CannotStart("%s is not a folder: choose another --data", root);
        }
        Files.createDirectories(root);
        Path lockFile = root.resolve("lock");
        if (!Files.exists(lockFile)
                && !Files.exists(root.resolve("identity"))
                && (Files.exists(root.resolve("log")) || Files.exists(root.resolve("state")))) {
            throw new CannotStart("%s holds files that may not be Landfall's: give --data an empty folder", root);
        }
        FileChannel lock = FileChannel.open(lockFile, CREATE, WRITE);
        if (!acquire(lock)) {
            lock.close();
            throw new CannotStart("the data folder %s is in use: stop the other node, or choose another --data", root);
        }
        return new DataFolder(root, lock);
    }

    private static boolean acquire(FileChannel lock) throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    Path root() {
        return root;
    }

    Path log() {
        return root.resolve("log");
    }

    Path state() {
        return root.resolve("state");
    }

    /// Empty if there is none, or if it is damaged. Peers will then tell the node who it is.
    Optional<Identity> readIdentity() throws IOException {
        Path file = root.resolve("identity");
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
        int end = content.limit() - CHECKSUM_BYTES;
        if (end < HEADER_BYTES || content.getInt(end) != checksum(content.array(), end)) {
            LOG.warn("{} is damaged. This node starts empty, and waits for its peers.", file);
            return Optional.empty();
        }
        int format = content.getInt();
        if (format != FORMAT) {
            throw new CannotStart(
                    "%s has format %d, and this version reads format %d: run the version that wrote it",
                    root, format, FORMAT);
        }
        return Optional.of(Charter.decode(Arrays.copyOfRange(content.array(), HEADER_BYTES, end))
                .forNode(content.getInt()));
    }

    /// Whatever the folder held without an identity could be any node's, so it is set aside first.
    void writeIdentity(Identity identity) throws IOException {
        if (Files.exists(log()) || Files.exists(state())) {
            markDamaged();
            setAsideIfDamaged();
        }
        byte[] charter = Charter.of(identity).encode();
        ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + charter.length + CHECKSUM_BYTES);
        content.putInt(FORMAT).putInt(identity.node()).put(charter);
        content.putInt(checksum(content.array(), content.position()));
        Path draft = Files.write(root.resolve("identity.new"), content.array());
        sync(draft);
        Files.move(draft, root.resolve("identity"), ATOMIC_MOVE);
        sync(root);
        if (root.getParent() != null && Files.isReadable(root.getParent())) {
            sync(root.getParent());
        }
    }

    void markDamaged() throws IOException {
        Files.write(root.resolve("damaged"), new byte[0]);
        sync(root);
    }

    /// The log goes with the state, because it has been trimmed on the state's word. The marker goes last, so a
    /// crash in between cannot leave one of them in use without the other.
    void setAsideIfDamaged() throws IOException {
        Path marker = root.resolve("damaged");
        if (!Files.exists(marker)) {
            return;
        }
        Path aside = Files.createDirectories(root.resolve("set-aside"));
        for (Path part : List.of(log(), state())) {
            Path target = aside.resolve(part.getFileName());
            if (Files.exists(part)) {
                if (Files.exists(target)) {
                    MoreFiles.deleteRecursively(target, RecursiveDeleteOption.ALLOW_INSECURE);
                }
                Files.move(part, target, ATOMIC_MOVE);
            }
        }
        sync(aside);
        sync(root);
        Files.delete(marker);
        sync(root);
        LOG.warn("The old log and state are now in {}, which may be deleted. Peers will restore them.", aside);
    }

    /// Call before the log or the store is opened, so that a power cut cannot drop their folders.
    void makeParts() throws IOException {
        Files.createDirectories(log());
        Files.createDirectories(state());
        sync(root);
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
        }
    }
}
