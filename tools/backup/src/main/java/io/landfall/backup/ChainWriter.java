package io.landfall.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// Appends to a [Chain]. Its lock guards the chain's [Manifest].
///
/// Invariant: the saved manifest lists only bytes that are synced, and says how far exactly those have got. So after a
/// crash the rest is cut off, and the backup goes on from there.
final class ChainWriter implements AutoCloseable {
    private static final long FULL_FILE_BYTES = 256 << 20;

    private final Chain chain;
    private final Manifest manifest;
    private final long saveAfterBytes;

    /// Keeps manifests in order. Pages are appended while it is held.
    private final Object saving = new Object();

    /// Null until something is written, so that a chain which gets nothing is left as it is.
    private @Nullable FileChannel file;

    private boolean isClosed;
    private long unsavedBytes;

    ChainWriter(Chain chain, long saveAfterBytes) {
        this.saveAfterBytes = saveAfterBytes;
        this.chain = chain;
        manifest = chain.manifest;
    }

    /// Says whether a save is due.
    ///
    /// @param progress notes in the manifest what the frame has added
    synchronized boolean append(Frame frame, byte[] records, Runnable progress) {
        long length = (long) Frame.HEAD_BYTES + records.length;
        try {
            FileChannel last = lastFile();
            if (manifest.files.getLast() >= FULL_FILE_BYTES) {
                last.force(true);
                last.close();
                file = null;
                manifest.files.add(0L);
                last = lastFile();
            }
            writeFully(last, frame.encode(manifest.id, manifest.bytes(), records), manifest.files.getLast());
            writeFully(last, ByteBuffer.wrap(records), manifest.files.getLast() + Frame.HEAD_BYTES);
        } catch (IOException e) {
            throw cannotWrite(e);
        }
        manifest.files.set(manifest.files.size() - 1, manifest.files.getLast() + length);
        progress.run();
        unsavedBytes += length;
        boolean isDue = unsavedBytes >= saveAfterBytes;
        unsavedBytes = isDue ? 0 : unsavedBytes;
        return isDue;
    }

    /// @param update may change the manifest, after the last frame that this saves, and says whether to save
    void saveIf(BooleanSupplier update) {
        synchronized (saving) {
            try {
                byte[] encoded;
                Path last;
                synchronized (this) {
                    var _ = lastFile();
                    if (!update.getAsBoolean()) {
                        return;
                    }
                    encoded = manifest.encode();
                    last = chain.file(manifest.files.size() - 1);
                }
                sync(last);
                saveManifest(chain.folder(), encoded);
            } catch (IOException e) {
                throw cannotWrite(e);
            }
        }
    }

    static void saveManifest(Path folder, byte[] encoded) throws IOException {
        Path draft = folder.resolve(Chain.MANIFEST + ".new");
        try (FileChannel channel = FileChannel.open(draft, CREATE, WRITE, TRUNCATE_EXISTING)) {
            writeFully(channel, ByteBuffer.wrap(encoded), 0);
            channel.force(true);
        }
        Files.move(draft, folder.resolve(Chain.MANIFEST), StandardCopyOption.ATOMIC_MOVE);
        sync(folder);
    }

    static void sync(Path fileOrFolder) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrFolder)) {
            channel.force(true);
        }
    }

    /// Once it is closed, another backup may be writing to the chain.
    synchronized void requireOpen() {
        if (isClosed) {
            throw new BackupException("this backup has stopped writing to " + chain.folder());
        }
    }

    private FileChannel lastFile() throws IOException {
        requireOpen();
        if (file == null) {
            if (manifest.files.isEmpty()) {
                manifest.files.add(0L);
            }
            file = FileChannel.open(chain.file(manifest.files.size() - 1), CREATE, WRITE)
                    .truncate(manifest.files.getLast());
            sync(chain.folder());
        }
        return file;
    }

    private static void writeFully(FileChannel channel, ByteBuffer bytes, long at) throws IOException {
        while (bytes.hasRemaining()) {
            channel.write(bytes, at + bytes.position());
        }
    }

    private BackupException cannotWrite(IOException cause) {
        return new BackupException("cannot write to " + chain.folder() + ": " + cause.getMessage()
                + ". What it held is still good, and the same command goes on from there");
    }

    @Override
    public void close() throws IOException {
        synchronized (saving) {
            synchronized (this) {
                isClosed = true;
                if (file != null) {
                    file.close();
                }
            }
        }
    }
}
