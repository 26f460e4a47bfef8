package io.landfall.server.member;

import io.landfall.core.wire.Bytes;
import io.landfall.replication.loop.Loop;
import io.landfall.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Fetches all the keys that one loop's leaders ask for in a turn together, off the loop.
final class Lookups {
    private final Loop loop;
    private final Store store;
    private List<Store.Lookup> keys = new ArrayList<>();
    private List<Consumer<byte @Nullable []>> askers = new ArrayList<>();

    Lookups(Loop loop, Store store) {
        this.loop = loop;
        this.store = store;
    }

    void add(int group, Bytes key, Consumer<byte @Nullable []> found) {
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
        StoredRows.then(lookup, loop, rows -> {
            for (int i = 0; i < rows.size(); i++) {
                waiting.get(i).accept(rows.get(i));
            }
        });
    }
}
