package io.landfall.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;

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

    /// A container may see neither the kernel's threads nor the machine's `/dev/shm`, or only the threads. It then does
    /// not see the nodes in other containers either.
    static boolean areVisible() {
        try {
            return Files.readString(Path.of("/proc/2/comm")).strip().equals("kthreadd")
                    && shareMemory(mountsOf("self"), mountsOf("1"));
        } catch (IOException _) {
            return false;
        }
    }

    private static List<String> mountsOf(String process) throws IOException {
        return Files.readAllLines(Path.of("/proc", process, "mountinfo"), ISO_8859_1);
    }

    static boolean shareMemory(List<String> ownMounts, List<String> machinesMounts) {
        Optional<String> own = sharedMemoryIn(ownMounts);
        return own.isPresent() && own.equals(sharedMemoryIn(machinesMounts));
    }

    /// The device of the last mount at `/dev/shm`, and the folder in it. proc_pid_mountinfo(5) has the fields.
    private static Optional<String> sharedMemoryIn(List<String> mounts) {
        return mounts.reversed().stream()
                .map(line -> line.split(" ", -1))
                .filter(fields -> fields[4].equals("/dev/shm"))
                .map(fields -> fields[2] + fields[3])
                .findFirst();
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
