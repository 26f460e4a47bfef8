package io.landfall.server.group;

import io.landfall.core.message.Message;
import io.landfall.core.runtime.GroupRows;
import io.landfall.server.budget.FairSemaphore;
import io.landfall.server.budget.HeapFootprints;
import io.landfall.server.budget.Requester;
import io.landfall.server.budget.Reservation;
import io.landfall.storage.Store;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Shares the store's read threads between clients. Any thread may call.
///
/// Tenants take turns. No read is long, because a page and an answer each end at a size, and a read stops at its
/// next row once its caller has gone.
final class StoreReads {
    sealed interface Result {}

    /// What the reader returned. An answer has been charged to its request.
    record Read(Optional<Message> answer) implements Result {}

    /// The caller has gone, or has no room for the answer.
    record Abandoned() implements Result {}

    /// Unwinds a reader.
    private static final class Stop extends RuntimeException {
        Stop() {
            super(null, null, false, false);
        }
    }

    private final Store store;
    private final FairSemaphore threads;

    StoreReads(Store store) {
        this.store = store;
        threads = new FairSemaphore(store.readThreads(), store.readThreads());
    }

    CompletableFuture<Result> read(
            int group, Requester requester, Reservation memory, Function<GroupRows.View, Optional<Message>> reader) {
        CompletableFuture<Result> done = new CompletableFuture<>();
        var _ = threads.acquire(requester.client(), 1, permit -> {
            CompletableFuture<Result> reading = requester.isGone()
                    ? CompletableFuture.completedFuture(new Abandoned())
                    : store.read(group, rows -> run(memory, reader, new Stoppable(rows, requester)));
            var _ = reading.whenComplete((result, failure) -> {
                try {
                    permit.release();
                } finally {
                    var _ = failure == null ? done.complete(result) : done.completeExceptionally(failure);
                }
            });
        });
        return done;
    }

    private static Result run(
            Reservation memory, Function<GroupRows.View, Optional<Message>> reader, GroupRows.View rows) {
        try {
            Optional<Message> answer = reader.apply(rows);
            return answer.isEmpty() || memory.tryResize(HeapFootprints.of(answer.get()))
                    ? new Read(answer)
                    : new Abandoned();
        } catch (Stop _) {
            return new Abandoned();
        }
    }

    private static final class Stoppable implements GroupRows.View {
        private final GroupRows.View rows;
        private final Requester requester;

        Stoppable(Store.View rows, Requester requester) {
            this.rows = StoredRows.view(rows);
            this.requester = requester;
        }

        @Override
        public byte @Nullable [] get(GroupRows.Table table, byte[] key) {
            stopIfGone();
            return rows.get(table, key);
        }

        @Override
        public void scan(GroupRows.Table table, byte[] start, BiPredicate<byte[], byte[]> visitor) {
            rows.scan(table, start, stoppable(visitor));
        }

        @Override
        public void scanBack(GroupRows.Table table, byte[] start, byte[] end, BiPredicate<byte[], byte[]> visitor) {
            rows.scanBack(table, start, end, stoppable(visitor));
        }

        private BiPredicate<byte[], byte[]> stoppable(BiPredicate<byte[], byte[]> visitor) {
            return (key, row) -> {
                stopIfGone();
                return visitor.test(key, row);
            };
        }

        private void stopIfGone() {
            if (requester.isGone()) {
                throw new Stop();
            }
        }
    }
}
