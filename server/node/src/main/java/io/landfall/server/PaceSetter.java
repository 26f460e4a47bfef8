package io.landfall.server;

import io.landfall.core.runtime.ConvoyLeader;
import io.landfall.replication.loop.Loop;
import io.landfall.replication.loop.Pace;
import io.landfall.server.catalog.CatalogCache;

/// Keeps the node's [Pace] in step with its cell. In a spread cell a node may lead a small convoy too, but most
/// of its work takes two rounds, and that needs the batches.
final class PaceSetter {
    private PaceSetter() {}

    static void start(Loop loop, CatalogCache catalog, ConvoyLeader convoys) {
        Runnable review = () -> loop.execute(() -> loop.setPace(
                !catalog.lead().isGathered() ? Pace.BATCHED : convoys.isRunning() ? Pace.FREE : Pace.PROMPT));
        catalog.whenLeadMayHaveChanged(review);
        convoys.watch(_ -> review.run());
        review.run();
    }
}
