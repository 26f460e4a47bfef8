package io.landfall.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Lets one backup at a time write to a folder, and lets a full one ask a follower to make way.
///
/// Each is a lock on one byte of a file, so neither outlives its process.
final class FolderLock implements ChainStore.Lock {
    private static final long WRITING_BYTE = 0;
    private static final long ASKING_BYTE = 1;
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration LONGEST_ASKING = Duration.ofMinutes(1);

    private final Path folder;
    private final FileChannel file;
    private final Consumer<Duration> sleep;
    private @Nullable FileLock writing;

    FolderLock(Path folder, Consumer<Duration> sleep) throws IOException {
        this.folder = folder;
        this.sleep = sleep;
        file = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
    }

    /// Throws if another backup is writing, and does not make way.
    @Override
    public void take(boolean asks) throws IOException {
        if (asks) {
            ask();
        }
        if (!tryTake()) {
            throw new BackupException("another backup is writing to " + folder + "; wait for it, or stop it");
        }
    }

    private void ask() throws IOException {
        FileLock asking = null;
        for (long polls = LONGEST_ASKING.dividedBy(POLL); polls > 0 && !tryTake(); polls--) {
            asking = asking == null ? tryLock(ASKING_BYTE) : asking;
            sleep.accept(POLL);
        }
        if (asking != null) {
            asking.release();
        }
    }

    @Override
    public boolean isAskedFor() {
        try (FileLock probe = tryLock(ASKING_BYTE)) {
            return probe == null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void makeWay() throws IOException {
        requireNonNull(writing).release();
        writing = null;
        while (isAskedFor() || !tryTake()) {
            sleep.accept(POLL);
        }
    }

    private boolean tryTake() throws IOException {
        writing = writing == null ? tryLock(WRITING_BYTE) : writing;
        return writing != null;
    }

    private @Nullable FileLock tryLock(long position) throws IOException {
        return file.tryLock(position, 1, false);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
