package io.landfall.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Writes a [SetAsideFile] once it fits beside what the node keeps free. It may be the last copy of its rows, so it
/// waits for as long as that takes.
final class SetAsideWriter {
    private static final Logger LOG = LoggerFactory.getLogger(SetAsideWriter.class);
    private static final long PAUSE_NANOS = MILLISECONDS.toNanos(500);

    private final Database database;
    private final Path folder;
    private volatile boolean isClosing;

    SetAsideWriter(Database database) {
        this.database = database;
        folder = database.folder().resolveSibling("set-aside");
    }

    void stopWaiting() {
        isClosing = true;
    }

    void write(int group, byte[] entries, Supplier<ReadSnapshot> rows) {
        for (long tried; (tried = tryToWrite(group, entries, rows)) > 0; ) {
            LOG.warn(
                    "This node must set its copy of group {} aside, which takes over {} MiB, and its disk has no room"
                            + " for that. It goes on by itself once there is.",
                    group,
                    tried >> 20);
            // The history is compressed in the store, so only a try tells the size.
            while (database.room().spareBytes() < tried + tried / 2) {
                if (isClosing) {
                    throw new CancellationException("the store is closing");
                }
                LockSupport.parkNanos(PAUSE_NANOS);
            }
        }
    }

    /// Returns 0, or how many bytes did not fit.
    private long tryToWrite(int group, byte[] entries, Supplier<ReadSnapshot> rows) {
        long[] bytes = {1};
        try (ReadSnapshot snapshot = rows.get()) {
            boolean isWritten = SetAsideFile.write(folder, group, entries, new SnapshotPages(snapshot::scan), piece -> {
                bytes[0] += piece;
                return piece <= database.room().spareBytes();
            });
            return isWritten ? 0 : bytes[0];
        } catch (IOException e) {
            throw database.fail(new StoreFailure(
                    StoreFailure.Kind.OTHER,
                    "cannot write in " + folder + " (" + e.getMessage() + "): "
                            + StoreFailure.advice(e.toString(), "free some space, or check the disk"),
                    e));
        }
    }
}
