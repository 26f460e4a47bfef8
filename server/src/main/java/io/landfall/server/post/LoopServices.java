package io.landfall.server.post;

import io.landfall.core.group.RecentReaders;
import io.landfall.replication.loop.Loop;
import io.landfall.server.budget.FairScheduler;
import io.landfall.server.budget.MemoryBudget;

/// What the gateway and the members on one loop share. The post, the marks, the scheduler and the readers are
/// that loop's own; the routes, the stalls and the budget are the node's.
public record LoopServices(
        Post post,
        Marks marks,
        Routes routes,
        Stalls stalls,
        MemoryBudget budget,
        FairScheduler scheduler,
        RecentReaders readers) {
    public LoopServices(Post post, Routes routes, Stalls stalls, MemoryBudget budget) {
        this(
                post,
                new Marks(),
                routes,
                stalls,
                budget,
                new FairScheduler(post.loop()::nanoTime, post.loop()::schedule),
                new RecentReaders());
    }

    public Loop loop() {
        return post.loop();
    }
}
