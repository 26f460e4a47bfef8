package io.landfall.server.process;

import io.landfall.api.Faults;
import io.landfall.replication.log.FileSharedLog;
import io.landfall.storage.RocksStore;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Makes the threads that write the log or the store hang, for tests. Any thread may call.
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
    }
}
