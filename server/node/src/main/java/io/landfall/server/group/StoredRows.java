package io.landfall.server.group;

import io.landfall.core.message.Message;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.wire.Bytes;
import io.landfall.replication.loop.Loop;
import io.landfall.storage.Store;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// One group's rows in the node's [Store].
public final class StoredRows implements GroupRows {
    private final int group;
    private final Loop loop;
    private final Store store;
    private final KeyLookups lookups;
    private final StoreReads reads;
    private final OpenRequests requests;

    StoredRows(int group, Loop loop, Store store, KeyLookups lookups, StoreReads reads, OpenRequests requests) {
        this.group = group;
        this.loop = loop;
        this.store = store;
        this.lookups = lookups;
        this.reads = reads;
        this.requests = requests;
    }

    @Override
    public void write(Consumer<Writer> writes, Runnable written) {
        then(store.write(group, rows -> writes.accept(writer(rows))), loop, _ -> written.run());
    }

    @Override
    public <T> void rewrite(BiFunction<View, Writer, T> writes, Consumer<T> written) {
        then(store.rewrite(group, (rows, writer) -> writes.apply(view(rows), writer(writer))), loop, written);
    }

    @Override
    public void skipCopiesBelow(byte[] historyKey) {
        store.skipCopiesBelow(group, historyKey);
    }

    @Override
    public void whenRewritesFit(Runnable step) {
        CompletableFuture<Void> room = store.roomToRewrite();
        if (room.isDone()) {
            step.run();
        } else {
            then(room, loop, _ -> step.run());
        }
    }

    @Override
    public void lookUp(Bytes key, int mostBytes, Consumer<byte @Nullable []> found) {
        lookups.add(group, key, mostBytes, found);
    }

    @Override
    public <T> void read(Function<View, T> reader, Consumer<T> result) {
        then(store.read(group, rows -> reader.apply(view(rows))), loop, result);
    }

    @Override
    public void read(ReplyAddress asker, Function<View, Optional<Message>> reader, Consumer<Optional<Message>> result) {
        OpenRequests.Request request = requests.find(asker);
        if (request == null) {
            return; // The term that took it is over.
        }
        then(reads.read(group, request.requester(), requests.memoryOf(request), reader), loop, outcome -> {
            if (outcome instanceof StoreReads.Read(Optional<Message> answer)) {
                result.accept(answer);
            } else {
                requests.refuse(request, asker);
            }
        });
    }

    /// Continues on the loop. A failure is thrown there, which stops the node.
    public static <T> void then(CompletableFuture<T> work, Loop loop, Consumer<T> next) {
        var _ = work.whenComplete((result, failure) -> loop.execute(() -> {
            if (failure != null) {
                throw new IllegalStateException("the store failed", failure);
            }
            next.accept(result);
        }));
    }

    public static View view(Store.View rows) {
        return new View() {
            @Override
            public byte @Nullable [] get(Table table, byte[] key) {
                return rows.get(stored(table), key);
            }

            @Override
            public void scan(Table table, byte[] start, BiPredicate<byte[], byte[]> visitor) {
                rows.scan(stored(table), start, visitor);
            }

            @Override
            public void scanBack(Table table, byte[] start, byte[] end, BiPredicate<byte[], byte[]> visitor) {
                rows.scanBack(stored(table), start, end, visitor);
            }
        };
    }

    public static Writer writer(Store.Writer rows) {
        return new Writer() {
            @Override
            public void put(Table table, byte[] key, byte[] value) {
                rows.put(stored(table), key, value);
            }

            @Override
            public void put(
                    Table table, byte[] key, int keyAt, int keyBytes, byte[] value, int valueAt, int valueBytes) {
                rows.put(stored(table), key, keyAt, keyBytes, value, valueAt, valueBytes);
            }

            @Override
            public void copyToHistory(byte[] key, byte[] historyKey) {
                rows.copyToHistory(key, historyKey);
            }

            @Override
            public void delete(Table table, byte[] key) {
                rows.delete(stored(table), key);
            }

            @Override
            public void deleteRange(Table table, byte[] start, byte[] end) {
                rows.deleteRange(stored(table), start, end);
            }
        };
    }

    private static Store.Table stored(Table table) {
        return switch (table) {
            case STATE -> Store.Table.STATE;
            case KEYS -> Store.Table.KEYS;
            case HISTORY -> Store.Table.HISTORY;
        };
    }
}
