package io.landfall.replication.log;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.security.auth.module.UnixSystem;
import io.landfall.replication.loop.MachineGeneration;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A [DurablePosition] in a small mapped file in `/dev/shm`, so writing it takes no system call.
///
/// The file holds the machine's boot ID, a selector and two slots. A write fills the unused slot and then selects
/// it. It is locked, so that two processes on one machine cannot both continue the run that it names.
public final class SharedMemoryPosition implements DurablePosition {
    private static final Logger LOG = LoggerFactory.getLogger(SharedMemoryPosition.class);
    private static final Path FOLDER = Path.of("/dev/shm");
    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
    private static final String ANY_SUFFIX = "{,.*}";

    // Indexes of 8-byte words. The selector holds the index of a slot, or 0.
    private static final int BOOT = 0;
    private static final int SELECTOR = 1;
    private static final int FIRST_SLOT = 2;
    private static final int SECOND_SLOT = 6;
    private static final int FILE_BYTES = 80;

    private final Arena arena = Arena.ofShared();
    private final FileChannel file;
    private final MemorySegment words;

    /// Where there is no such memory, returns a note that ends with the process: every start is then unconfirmed.
    public static DurablePosition open(String cluster, int node) {
        return open(cluster, node, () -> new UnixSystem().getUid());
    }

    /// @param user the ID of this process's user
    static DurablePosition open(String cluster, int node, LongSupplier user) {
        Path path = FOLDER.resolve(prefix(cluster) + node);
        try {
            return new SharedMemoryPosition(ownNote(path, user.getAsLong()), user.getAsLong());
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot use {} ({}). After each restart this node must be confirmed by its peers.", path, e + "");

            return new InMemory();
        }
    }

    /// Anyone may take the usual name first. The note then gets a suffix that nobody can guess, and is found again by
    /// its owner. A node has one note at most, since an older one would vouch for an old copy of its disk.
    private static Path ownNote(Path usual, long user) throws IOException {
        List<Path> own = new ArrayList<>();
        try (DirectoryStream<Path> notes = Files.newDirectoryStream(FOLDER, usual.getFileName() + ANY_SUFFIX)) {
            for (Path note : notes) {
                if (isFileOf(user, note)) {
                    own.add(note);
                }
            }
        }
        if (own.size() == 1) {
            return own.getFirst();
        }
        for (Path note : own) {
            Files.deleteIfExists(note);
        }
        return Files.notExists(usual, NOFOLLOW_LINKS) ? usual : Path.of(usual + "." + UUID.randomUUID());
    }

    private static boolean isFileOf(long user, Path path) throws IOException {
        try {
            return Files.readAttributes(path, "unix:uid,isRegularFile", NOFOLLOW_LINKS)
                    .equals(Map.of("uid", (int) user, "isRegularFile", true));
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /// The furthest of a node's notes that this process may read. It changes nothing. Any user's note counts, since
    /// a false one lacks the log's history, and so can only make a whole log look short.
    public static @Nullable Mark furthest(String cluster, int node) throws IOException {
        if (!Files.isDirectory(FOLDER)) {
            return null;
        }
        Mark furthest = null;
        try (DirectoryStream<Path> notes = Files.newDirectoryStream(FOLDER, prefix(cluster) + node + ANY_SUFFIX)) {
            for (Path note : notes) {
                if (Files.isRegularFile(note, NOFOLLOW_LINKS)
                        && Files.isReadable(note)
                        && Files.size(note) == FILE_BYTES) {
                    LongBuffer saved = ByteBuffer.wrap(Files.readAllBytes(note))
                            .order(ByteOrder.nativeOrder())
                            .asLongBuffer();
                    Mark mark = selected(index -> saved.get((int) index));
                    if (mark != null && (furthest == null || mark.end() > furthest.end())) {
                        furthest = mark;
                    }
                }
            }
        }
        return furthest;
    }

    /// Deletes the notes of a cluster's nodes on this machine, as a power cut would.
    public static void deleteAll(String cluster) {
        deleteMatching(prefix(cluster) + "*");
    }

    public static void delete(String cluster, int node) {
        deleteMatching(prefix(cluster) + node + ANY_SUFFIX);
    }

    private static void deleteMatching(String glob) {
        if (!Files.isDirectory(FOLDER)) {
            return;
        }
        try (DirectoryStream<Path> notes = Files.newDirectoryStream(FOLDER, glob)) {
            for (Path note : notes) {
                Files.deleteIfExists(note);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String prefix(String cluster) {
        return "landfall-" + URLEncoder.encode(cluster, UTF_8).replace("*", "%2A") + "@";
    }

    private SharedMemoryPosition(Path path, long user) throws IOException {
        UUID boot = UUID.fromString(Files.readString(BOOT_ID).strip());
        var ownerOnly = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
        file = FileChannel.open(path, Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS), ownerOnly);
        try {
            // Anyone may make a file here. Its owner could forge the note, or end this process by emptying it.
            if (!isFileOf(user, path)) {
                throw new IOException("it belongs to another user");
            }
            if (file.tryLock() == null) {
                throw new IOException("another process is running as this node");
            }
            if (file.size() != FILE_BYTES) {
                // Claims the memory now. Finding none through the mapping would crash the process.
                file.truncate(0).write(ByteBuffer.allocate(FILE_BYTES));
            }
            words = file.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES, arena);
        } catch (IOException | RuntimeException e) {
            file.close();
            throw e;
        }
        // A restored machine has its boot ID back, and a note that is as old as its disk.
        long thisBoot =
                boot.getMostSignificantBits() ^ boot.getLeastSignificantBits() ^ MachineGeneration.OF_PROCESS.atStart();
        if (get(BOOT) != thisBoot) {
            select(0);
            set(BOOT, thisBoot);
        }
    }

    @Override
    public @Nullable Mark read() {
        return selected(this::get);
    }

    private static @Nullable Mark selected(LongUnaryOperator word) {
        long slot = word.applyAsLong(SELECTOR);
        return slot == FIRST_SLOT || slot == SECOND_SLOT
                ? new Mark(
                        word.applyAsLong(slot),
                        word.applyAsLong(slot + 1),
                        word.applyAsLong(slot + 2),
                        word.applyAsLong(slot + 3))
                : null;
    }

    @Override
    public void write(@Nullable Mark mark) {
        if (mark == null) {
            select(0);
            return;
        }
        int slot = get(SELECTOR) == FIRST_SLOT ? SECOND_SLOT : FIRST_SLOT;
        set(slot, mark.start());
        set(slot + 1, mark.end());
        set(slot + 2, mark.history());
        set(slot + 3, mark.run());
        select(slot);
    }

    @Override
    public void close() {
        arena.close();
        try {
            file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void select(int slot) {
        VarHandle.fullFence();
        set(SELECTOR, slot);
        VarHandle.fullFence();
    }

    private long get(long index) {
        return words.getAtIndex(JAVA_LONG, index);
    }

    private void set(long index, long value) {
        words.setAtIndex(JAVA_LONG, index, value);
    }
}
