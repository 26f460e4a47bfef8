package io.landfall.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/// Tries a read again for a while if the disk gives an error. Shared storage can falter under every node at once, and
/// if each took that for damage, its groups would refuse work for good.
///
/// The pauses are for all the reads of one object, so that many bad sectors do not each cost that while.
final class StoreReadRetries {
    interface Read<T extends @Nullable Object> {
        T run() throws RocksDBException;
    }

    /// Each is twice as long as the last, and together they take 2.5 s.
    private static final int PAUSES = 8;

    private static final long FIRST_PAUSE_MILLIS = 10;

    private int paused;

    <T extends @Nullable Object> T attempt(Read<T> read) throws RocksDBException {
        while (true) {
            try {
                return read.run();
            } catch (RocksDBException e) {
                pauseOrThrow(e);
            }
        }
    }

    void pauseOrThrow(RocksDBException failure) throws RocksDBException {
        if (!StoreFailure.mayPass(failure.getStatus()) || !pause()) {
            throw failure;
        }
    }

    /// Returns false if it is time to give up. An interrupt is kept for later, or it would turn an error into damage.
    boolean pause() {
        if (paused == PAUSES) {
            return false;
        }
        CompletableFuture<Boolean> over = new CompletableFuture<>();
        return over.completeOnTimeout(true, FIRST_PAUSE_MILLIS << paused++, MILLISECONDS)
                .join();
    }
}
