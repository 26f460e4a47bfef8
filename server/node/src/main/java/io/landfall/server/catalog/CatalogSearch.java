package io.landfall.server.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.directory.Catalog;
import io.landfall.server.gateway.Gateway;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/// Gets the latest catalog that can be had: the directory's, or else that of every node which this one knows of.
/// Asking them all is costly, so one search serves all who wait for it. Call on the gateway's loop.
final class CatalogSearch {
    private static final long STEP_NANOS = MILLISECONDS.toNanos(500);
    private static final int STEPS = 4;

    private final CatalogCache cache;
    private final Gateway gateway;
    private final List<Consumer<Boolean>> waiting = new ArrayList<>();
    private boolean searching;
    private int searches;

    CatalogSearch(CatalogCache cache, Gateway gateway) {
        this.cache = cache;
        this.gateway = gateway;
    }

    /// Calls back after a search that began no earlier than this call, and says whether the directory answered.
    void run(Consumer<Boolean> done) {
        waiting.add(done);
        if (!searching) {
            searching = true;
            gateway.loop().execute(this::begin);
        }
    }

    private void begin() {
        List<Consumer<Boolean>> served = List.copyOf(waiting);
        waiting.clear();
        int search = ++searches;
        for (int step = 1; step < STEPS; step++) {
            gateway.loop().schedule(step * STEP_NANOS, () -> {
                if (searching && search == searches) {
                    cache.askEveryNode(gateway.bus());
                }
            });
        }
        Consumer<Catalog> answered = _ -> end(served, true);
        cache.refresh(gateway, gateway.loop().nanoTime() + STEPS * STEP_NANOS, answered, () -> end(served, false));
    }

    private void end(List<Consumer<Boolean>> served, boolean byDirectory) {
        served.forEach(done -> done.accept(byDirectory));
        searching = !waiting.isEmpty();
        if (searching) {
            begin();
        }
    }
}
