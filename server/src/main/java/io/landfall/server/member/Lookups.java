package io.landfall.server.member;

import io.landfall.core.group.Mark;
import io.landfall.core.wire.Bytes;
import io.landfall.replication.loop.Loop;
import io.landfall.server.post.Marks;
import io.landfall.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Finds keys for one loop's leaders. Memory answers most at once, which is cheaper than asking another thread. The
/// rest are fetched together after the turn, off the loop.
final class Lookups {
    private final Loop loop;
    private final Store store;
    private List<Store.Lookup> keys = new ArrayList<>();
    private List<Consumer<byte @Nullable []>> askers = new ArrayList<>();

    private final Marks marks;

    Lookups(Loop loop, Store store, Marks marks) {
        this.marks = marks;
        this.loop = loop;
        this.store = store;
    }

    void add(int group, Bytes key, Consumer<byte @Nullable []> found) {
        Store.Glimpse glimpse = store.glimpse(group, key.array());
        if (glimpse.known()) {
            found.accept(glimpse.row());
            return;
        }
        if (keys.isEmpty()) {
            loop.afterTurn(this::fetch);
        }
        keys.add(new Store.Lookup(group, key.array()));
        askers.add(found);
    }

    private void fetch() {
        List<Consumer<byte @Nullable []>> waiting = askers;
        CompletableFuture<List<byte @Nullable []>> lookup = store.lookUp(keys);
        keys = new ArrayList<>();
        askers = new ArrayList<>();
        long startNanos = loop.nanoTime();
        StoredRows.then(lookup, loop, rows -> {
            marks.count(Mark.LOOKUP, rows.size());
            marks.count(Mark.LOOKUP_MICROS, rows.size() * (loop.nanoTime() - startNanos) / 1000);
            for (int i = 0; i < rows.size(); i++) {
                waiting.get(i).accept(rows.get(i));
            }
        });
    }
}
