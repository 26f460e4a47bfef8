package io.landfall.server.process;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.landfall.replication.log.FileReadRetries;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/// What a [DataFolder] needs of a file system, so that the simulator can cut its steps short and undo them.
///
/// Power loss may undo any change to a folder until that folder is synced, and may empty a file until it is.
public interface FileTree {
    /// The disk goes on failing the reads of a file, whose bytes may yet be intact.
    final class UnreadableException extends IOException {
        private static final long serialVersionUID = 1;

        UnreadableException(Path file) {
            super("the disk fails the reads of " + file);
        }
    }

    /// @throws UncheckedIOException if the disk does not say
    boolean exists(Path path);

    /// @throws UnreadableException if retries did not help
    byte[] read(Path file) throws IOException;

    void write(Path file, byte[] content) throws IOException;

    /// Does nothing if it is there. Its parent must be.
    void makeFolder(Path folder) throws IOException;

    /// Atomic. A file replaces any that is there.
    void move(Path from, Path to) throws IOException;

    /// Deletes a file, or a folder with all that it holds.
    void delete(Path path) throws IOException;

    void sync(Path path) throws IOException;

    /// This machine's file system.
    final class Local implements FileTree {
        @Override
        public boolean exists(Path path) {
            try {
                var _ = Files.readAttributes(path, BasicFileAttributes.class);
                return true;
            } catch (NoSuchFileException _) {
                return false;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public byte[] read(Path file) throws IOException {
            try (FileChannel channel = FileChannel.open(file, READ)) {
                return new FileReadRetries(FileReadRetries.Consent.ALWAYS)
                        .attempt(() ->
                                Channels.newInputStream(channel.position(0)).readAllBytes())
                        .orElseThrow(() -> new UnreadableException(file));
            }
        }

        @Override
        public void write(Path file, byte[] content) throws IOException {
            Files.write(file, content);
        }

        @Override
        public void makeFolder(Path folder) throws IOException {
            Files.createDirectories(folder, OwnerOnly.FOLDER);
        }

        @Override
        public void move(Path from, Path to) throws IOException {
            Files.move(from, to, ATOMIC_MOVE);
        }

        @Override
        public void delete(Path path) throws IOException {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }

        @Override
        public void sync(Path path) throws IOException {
            try (FileChannel channel = FileChannel.open(path, READ)) {
                channel.force(true);
            }
        }
    }
}
