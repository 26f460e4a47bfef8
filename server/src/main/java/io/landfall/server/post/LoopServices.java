package io.landfall.server.post;

import io.landfall.replication.loop.Loop;

/// What the gateway and the members on one loop share. The post and the marks are that loop's own; the routes
/// and the stalls are the node's.
public record LoopServices(Post post, Marks marks, Routes routes, Stalls stalls) {
    public Loop loop() {
        return post.loop();
    }
}
