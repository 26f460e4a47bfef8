package io.landfall.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/// One member's copy of its group, kept for the operator after the group went on without it.
///
/// The file holds the log entries that the member had yet to apply, and then its rows as [SnapshotPages]. Each of those
/// has its length before it. After an empty page come a magic number, the format, and a checksum of it all.
public final class SetAsideFile {
    /// Raise it with that of the data folder, since the rows and entries are the folder's.
    private static final int FORMAT = 10;

    /// Folders of formats up to 9 all gave their files this number.
    private static final int OLDEST_FORMAT = 5;

    private static final int MAGIC = 0x4c4e4453; // "LNDS"
    private static final int TRAILER_BYTES = 12;

    public interface RowVisitor {
        void put(Store.Table table, byte[] key, byte[] value);
    }

    private SetAsideFile() {}

    /// The file gets its name only once it is whole, and never replaces another. Says whether it did.
    ///
    /// @param fits is asked before each piece, with its length. If it says no, nothing is kept
    static boolean write(Path folder, int group, byte[] entries, SnapshotPages pages, IntPredicate fits)
            throws IOException {
        var ownerOnly = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
        Path draft = Files.createDirectories(folder, ownerOnly).resolve("group-" + group + ".draft");
        if (!fits.test(entries.length) || !fill(draft, entries, pages, fits)) {
            Files.deleteIfExists(draft);
            return false;
        }
        sync(draft);
        int number = 1;
        Set<Path> taken;
        try (Stream<Path> files = Files.list(folder)) {
            taken = files.collect(Collectors.toSet());
        }
        while (taken.contains(name(folder, group, number))) {
            number++;
        }
        Files.move(draft, name(folder, group, number), ATOMIC_MOVE);
        sync(folder);
        sync(folder.resolve(".."));
        return true;
    }

    private static boolean fill(Path draft, byte[] entries, SnapshotPages pages, IntPredicate fits) throws IOException {
        CRC32C checksum = new CRC32C();
        try (var out = new DataOutputStream(
                new CheckedOutputStream(new BufferedOutputStream(Files.newOutputStream(draft)), checksum))) {
            out.writeInt(entries.length);
            out.write(entries);
            byte[] page;
            do {
                page = pages.next();
                if (!fits.test(page.length)) {
                    return false;
                }
                out.writeInt(page.length);
                out.write(page);
            } while (page.length > 0);
            out.writeInt(MAGIC);
            out.writeInt(FORMAT);
            out.writeInt((int) checksum.getValue());
        }
        return true;
    }

    /// Passes every row to the visitor, and returns the log entries.
    public static byte[] read(Path file, RowVisitor rows) throws IOException {
        return readPages(file, page -> SnapshotPages.read(page, rows));
    }

    /// Finishes the import with the file's rows, and returns the log entries.
    public static byte[] load(Path file, Store.Import into) throws IOException {
        byte[] entries = readPages(file, page -> {
            // This throws here for a malformed page, and not on the store's thread.
            SnapshotPages.read(page, (_, _, _) -> {});
            into.add(page).join();
        });
        into.finish().join();
        return entries;
    }

    /// Nothing in the file is believed before all of it has been checked, not even a length.
    private static byte[] readPages(Path file, Consumer<byte[]> pages) throws IOException {
        try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            check(file);
            byte[] entries = in.readNBytes(in.readInt());
            for (int length = in.readInt(); length > 0; length = in.readInt()) {
                pages.accept(in.readNBytes(length));
            }
            return entries;
        } catch (EOFException | IllegalArgumentException e) {
            throw new IOException(notWhole(file), e);
        }
    }

    private static void check(Path file) throws IOException {
        CRC32C checksum = new CRC32C();
        try (var in = new DataInputStream(new CheckedInputStream(Files.newInputStream(file), checksum))) {
            byte[] piece = new byte[64 << 10];
            for (long left = Files.size(file) - TRAILER_BYTES; left > 0; left -= piece.length) {
                in.readFully(piece, 0, (int) Math.min(left, piece.length));
            }
            if (in.readInt() != MAGIC) {
                throw new IOException(
                        notWhole(file) + ". If it is from before format " + FORMAT + ", run the version that wrote it");
            }
            int format = in.readInt();
            int expected = (int) checksum.getValue();
            if (in.readInt() != expected) {
                throw new IOException(file + " is damaged: its content does not match its checksum");
            }
            if (format < OLDEST_FORMAT || format > FORMAT) {
                throw new IOException(
                        "%s has format %d, and this version reads format %d: run the version that wrote it"
                                .formatted(file, format, FORMAT));
            }
        }
    }

    private static String notWhole(Path file) {
        return file + " is not a whole copy that a node has set aside";
    }

    private static Path name(Path folder, int group, int number) {
        return folder.resolve("group-" + group + "." + number + ".rows");
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
        }
    }
}
