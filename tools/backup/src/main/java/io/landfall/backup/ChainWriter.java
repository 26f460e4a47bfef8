package io.landfall.backup;

import java.io.IOException;
import java.util.function.BooleanSupplier;

/// Appends to a [Chain]. Its lock guards the chain's [Manifest].
///
/// Invariant: the saved manifest lists only bytes that the store has confirmed, and says how far exactly those have
/// got. So after a crash the rest is dropped, and the backup goes on from there.
final class ChainWriter implements AutoCloseable {
    private final Chain chain;
    private final Manifest manifest;
    private final StoredChain.Appender appender;
    private final long saveAfterBytes;

    /// Keeps manifests in order. Pages are appended while it is held.
    private final Object saving = new Object();

    private boolean isClosed;
    private long bytesSinceDue;
    private volatile long bytesAtLastSave;

    ChainWriter(Chain chain, long saveAfterBytes) {
        this.saveAfterBytes = saveAfterBytes;
        this.chain = chain;
        manifest = chain.manifest;
        appender = chain.stored.appender(manifest.files);
        bytesAtLastSave = manifest.bytes();
    }

    /// Says whether a save is due.
    ///
    /// @param progress notes in the manifest what the frame has added
    boolean append(Frame frame, byte[] records, Runnable progress) {
        if (manifest.bytes() - bytesAtLastSave < saveAfterBytes) {
            return appendNow(frame, records, progress);
        }
        // Unsaved pages may be in memory, so they must not pile up behind a store that is slow.
        synchronized (saving) {
            return appendNow(frame, records, progress);
        }
    }

    private synchronized boolean appendNow(Frame frame, byte[] records, Runnable progress) {
        requireOpen();
        try {
            appender.append(frame.encode(manifest.id, manifest.bytes(), records), records);
        } catch (IOException e) {
            throw cannotWrite(e);
        }
        progress.run();
        bytesSinceDue += Frame.HEAD_BYTES + records.length;
        boolean isDue = bytesSinceDue >= saveAfterBytes;
        bytesSinceDue = isDue ? 0 : bytesSinceDue;
        return isDue;
    }

    /// @param update may change the manifest, after the last frame that this saves, and says whether to save
    void saveIf(BooleanSupplier update) {
        synchronized (saving) {
            try {
                StoredChain.Save save;
                synchronized (this) {
                    requireOpen();
                    if (!update.getAsBoolean()) {
                        return;
                    }
                    save = appender.prepare(manifest::encode);
                    bytesAtLastSave = manifest.bytes();
                }
                save.run();
            } catch (IOException e) {
                throw cannotWrite(e);
            }
        }
    }

    /// Once it is closed, another backup may be writing to the chain.
    synchronized void requireOpen() {
        if (isClosed) {
            throw new BackupException("this backup has stopped writing to " + chain);
        }
    }

    private BackupException cannotWrite(IOException cause) {
        return new BackupException("cannot write to " + chain + ": " + cause.getMessage()
                + ". What it held is still good, and the same command goes on from there");
    }

    /// Closes only if the chain has exactly so many bytes, and says whether it did.
    boolean closeAt(long bytes) throws IOException {
        synchronized (saving) {
            synchronized (this) {
                if (manifest.bytes() == bytes) {
                    close();
                }
                return isClosed;
            }
        }
    }

    @Override
    public void close() throws IOException {
        synchronized (saving) {
            synchronized (this) {
                isClosed = true;
                appender.close();
            }
        }
    }
}
