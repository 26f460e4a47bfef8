package io.landfall.replication;

import java.util.concurrent.CompletableFuture;

/// Where state machines save, as replication sees it. Any thread may call, and futures complete on any thread.
public interface StateStore {
    /// Makes every finished save durable, so that the log behind it can go.
    CompletableFuture<Void> flush();

    /// A group's state as of one save, no older than the last that finished.
    CompletableFuture<Export> export(int group);

    /// Starts a copy beside the group's present state, which stays in use.
    Import startImport(int group);

    /// Durably keeps a copy of the group's saved state and of these log entries, which nothing automatic deletes.
    CompletableFuture<Void> setAside(int group, byte[] entries);

    interface Export extends AutoCloseable {
        long appliedIndex();

        /// The next page, or an empty one at the end. One call at a time.
        CompletableFuture<byte[]> nextPage();

        @Override
        void close();
    }

    interface Import {
        /// Pages must come in order, one call at a time.
        CompletableFuture<Void> add(byte[] page);

        /// Replaces the group's state with the copy, atomically and durably. Close its state machine first.
        CompletableFuture<Void> finish();

        void abandon();
    }
}
