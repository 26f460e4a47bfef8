package io.landfall.server.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.api.Faults;
import io.landfall.replication.log.FileSharedLog;
import io.landfall.storage.RocksStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Makes the threads that write the log or the store hang or dawdle, for tests. Any thread may call.
final class DiskFaults {
    private static final class Hang {
        volatile Consumer<Runnable> writers = _ -> {};
        private @Nullable CompletableFuture<Boolean> released;

        synchronized void set(boolean hangs) {
            if (hangs && released == null) {
                released = new CompletableFuture<>();
                writers.accept(released::join);
            } else if (!hangs && released != null) {
                released.complete(true);
                released = null;
            }
        }
    }

    private final AtomicLong logDelayMillis = new AtomicLong();
    private final AtomicBoolean isSlowing = new AtomicBoolean();
    private final Hang log = new Hang();
    private final Hang store = new Hang();

    FileSharedLog applyTo(FileSharedLog opened) {
        log.writers = opened::occupyWriter;
        return opened;
    }

    RocksStore applyTo(RocksStore opened) {
        store.writers = opened::occupyWriters;
        return opened;
    }

    void set(Faults faults) {
        log.set(faults.getHangLog());
        store.set(faults.getHangStore());
        logDelayMillis.set(Integer.toUnsignedLong(faults.getSlowLogMillis()));
        slowTheLog();
    }

    /// The writer takes turns between its work and a sleep.
    private void slowTheLog() {
        if (logDelayMillis.get() > 0 && !isSlowing.getAndSet(true)) {
            log.writers.accept(() -> {
                LockSupport.parkNanos(MILLISECONDS.toNanos(logDelayMillis.get()));
                isSlowing.set(false);
                slowTheLog();
            });
        }
    }
}
