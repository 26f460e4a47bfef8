package io.landfall.server.group;

import io.landfall.core.runtime.Metric;
import io.landfall.core.wire.Bytes;
import io.landfall.replication.loop.Loop;
import io.landfall.server.metrics.LoopMetrics;
import io.landfall.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Finds keys for one loop's leaders. Memory answers most at once, which is cheaper than asking another thread. The
/// rest are fetched together after the turn, off the loop.
///
/// A search of the store's tables costs a third of all else that a booking asks of the loops. A turn does a few itself.
/// A full loop has long turns, and so leaves most of its searches to other cores. See `journal/full-loops.md`.
///
/// A batch is read one key after another, so the usual ones are kept short, and the disk serves them side by side.
///
/// A request with thousands of keys would stop the loop for tens of milliseconds, and then hold up the others' batches.
/// So once a group has asked for many keys in a row, the rest of them go off the loop in one batch of their own.
final class KeyLookups {
    private static final int MANY_IN_A_ROW = 256;
    private static final int ROW_BYTES_LIKE_A_KEY = 8 << 10;
    private static final int USUAL_BATCH_KEYS = 8;
    private static final int SEARCHES_IN_A_TURN = 2;

    private final Loop loop;
    private final Store store;
    private final LoopMetrics metrics;
    private final BooleanSupplier takeSearch = this::takeSearch;
    private @Nullable Batch usual;
    private @Nullable Batch bulk;
    private int lastGroup;
    private int inARow;
    private int searches;

    KeyLookups(Loop loop, Store store, LoopMetrics metrics) {
        this.metrics = metrics;
        this.loop = loop;
        this.store = store;
    }

    void add(int group, Bytes key, int mostBytes, Consumer<byte @Nullable []> found) {
        inARow = group == lastGroup ? inARow + 1 : 0;
        lastGroup = group;
        if (inARow == MANY_IN_A_ROW / 2) {
            loop.afterTurn(() -> inARow = 0);
        }
        if (inARow >= MANY_IN_A_ROW) {
            bulk = bulk == null ? new Batch() : bulk;
            bulk.add(new Store.Lookup(group, key.array(), mostBytes), found);
            return;
        }
        Store.Glimpse glimpse = store.glimpse(group, key.array(), takeSearch);
        if (glimpse.known()) {
            byte[] row = glimpse.row();
            if (row != null && row.length > ROW_BYTES_LIKE_A_KEY) {
                inARow += row.length / ROW_BYTES_LIKE_A_KEY;
                loop.afterTurn(() -> inARow = 0);
            }
            found.accept(row);
        } else {
            usual = usual == null || usual.keys.size() == USUAL_BATCH_KEYS ? new Batch() : usual;
            usual.add(new Store.Lookup(group, key.array(), mostBytes), found);
        }
    }

    private boolean takeSearch() {
        if (searches == 0) {
            loop.afterTurn(() -> searches = 0);
        }
        return searches++ < SEARCHES_IN_A_TURN;
    }

    private final class Batch {
        private final List<Store.Lookup> keys = new ArrayList<>();
        private final List<Consumer<byte @Nullable []>> askers = new ArrayList<>();

        void add(Store.Lookup key, Consumer<byte @Nullable []> asker) {
            if (keys.isEmpty()) {
                loop.afterTurn(this::fetch);
            }
            keys.add(key);
            askers.add(asker);
        }

        private void fetch() {
            usual = equals(usual) ? null : usual;
            bulk = equals(bulk) ? null : bulk;
            long startNanos = loop.nanoTime();
            StoredRows.then(store.lookUp(keys), loop, rows -> {
                metrics.count(Metric.LOOKUP, rows.size());
                metrics.count(Metric.LOOKUP_MICROS, rows.size() * (loop.nanoTime() - startNanos) / 1000);
                for (int i = 0; i < rows.size(); i++) {
                    askers.get(i).accept(rows.get(i));
                }
            });
        }
    }
}
