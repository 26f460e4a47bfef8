package io.landfall.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// A chain's folder. Its files are appended to, and its manifest is replaced once they are synced.
final class FolderChain implements StoredChain {
    static final String MANIFEST = "manifest";

    private static final Pattern OWN_FILE = Pattern.compile(MANIFEST + "(\\.new)?|[0-9]{6}\\.data");
    private static final long FULL_FILE_BYTES = 256 << 20;

    private final Path folder;

    /// Differs from the folder only for a draft.
    private final Path published;

    FolderChain(Path folder, Path published) {
        this.folder = folder;
        this.published = published;
    }

    @Override
    public String name() {
        return String.valueOf(published.getFileName());
    }

    @Override
    public byte[] manifest() throws IOException {
        try {
            return Files.readAllBytes(folder.resolve(MANIFEST));
        } catch (NoSuchFileException _) {
            throw BackupException.damaged(folder.resolve(MANIFEST), "is missing");
        }
    }

    @Override
    public boolean isClosed() {
        return false;
    }

    private Path file(int index) {
        return folder.resolve(String.format(Locale.ROOT, "%06d.data", index + 1));
    }

    /// Another program's folder may have a chain's name, and would pass for a damaged chain.
    static void requireOnlyItsOwnFiles(Path folder) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
            for (Path file : files) {
                if (!OWN_FILE.matcher(String.valueOf(file.getFileName())).matches()) {
                    throw new BackupException(file + " is no part of a backup, so its folder is not deleted; move it");
                }
            }
        }
    }

    @Override
    public DataFile open(int index) throws IOException {
        try {
            return new OpenFile(file(index), FileChannel.open(file(index)));
        } catch (NoSuchFileException _) {
            throw BackupException.damaged(file(index), "is missing");
        }
    }

    @Override
    public void release() {}

    @Override
    public Appender appender(List<Long> files) {
        return new FileAppender(files);
    }

    @Override
    public StoredChain publish(StoredChain predecessor) throws IOException {
        return takeItsName();
    }

    FolderChain takeItsName() throws IOException {
        Files.move(folder, published, StandardCopyOption.ATOMIC_MOVE);
        sync(requireNonNull(published.toAbsolutePath().getParent()));
        return new FolderChain(published, published);
    }

    void saveManifest(byte[] encoded) throws IOException {
        Path draft = folder.resolve(MANIFEST + ".new");
        try (FileChannel channel = FileChannel.open(draft, CREATE, WRITE, TRUNCATE_EXISTING)) {
            writeFully(channel, ByteBuffer.wrap(encoded), 0);
            channel.force(true);
        }
        Files.move(draft, folder.resolve(MANIFEST), StandardCopyOption.ATOMIC_MOVE);
        sync(folder);
    }

    static void sync(Path fileOrFolder) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrFolder)) {
            channel.force(true);
        }
    }

    static void writeFully(FileChannel channel, ByteBuffer bytes, long at) throws IOException {
        while (bytes.hasRemaining()) {
            channel.write(bytes, at + bytes.position());
        }
    }

    /// @param source names the file, for the message
    static byte[] readFully(FileChannel channel, Object source, long at, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, at + buffer.position()) < 0) {
                throw BackupException.damaged(source, "is cut short");
            }
        }
        return buffer.array();
    }

    @Override
    public String toString() {
        return folder.toString();
    }

    private record OpenFile(Path path, FileChannel channel) implements DataFile {
        @Override
        public byte[] read(long at, int length) throws IOException {
            return readFully(channel, path, at, length);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }

        @Override
        public String toString() {
            return path.toString();
        }
    }

    /// It first cuts off what a crash left beyond the manifest.
    private final class FileAppender implements Appender {
        private final List<Long> files;

        /// Null until something is written, so that a chain which gets nothing is left as it is.
        private @Nullable FileChannel file;

        FileAppender(List<Long> files) {
            this.files = files;
        }

        @Override
        public void append(ByteBuffer head, byte[] records) throws IOException {
            FileChannel last = lastFile();
            if (files.getLast() >= FULL_FILE_BYTES) {
                last.force(true);
                last.close();
                file = null;
                files.add(0L);
                last = lastFile();
            }
            writeFully(last, head, files.getLast());
            writeFully(last, ByteBuffer.wrap(records), files.getLast() + Frame.HEAD_BYTES);
            files.set(files.size() - 1, files.getLast() + Frame.HEAD_BYTES + records.length);
        }

        @Override
        public Save prepare(Supplier<byte[]> manifest) throws IOException {
            var _ = lastFile();
            byte[] encoded = manifest.get();
            Path last = file(files.size() - 1);
            return () -> {
                sync(last);
                saveManifest(encoded);
            };
        }

        private FileChannel lastFile() throws IOException {
            if (file == null) {
                if (files.isEmpty()) {
                    files.add(0L);
                }
                file = FileChannel.open(file(files.size() - 1), CREATE, WRITE).truncate(files.getLast());
                sync(folder);
            }
            return file;
        }

        @Override
        public void close() throws IOException {
            if (file != null) {
                file.close();
            }
        }
    }
}
