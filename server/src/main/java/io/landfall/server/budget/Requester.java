package io.landfall.server.budget;

import io.landfall.core.group.Memory;

/// Whom some work is for, and whether they still wait for it. Any thread may call.
public final class Requester {
    /// For what a node asks on its own behalf.
    public static final Requester NODE = new Requester(Memory.NO_CLIENT);

    private final int client;
    private volatile boolean gone;

    /// @param client from [ClientIds]
    public Requester(int client) {
        this.client = client;
    }

    public int client() {
        return client;
    }

    public boolean isGone() {
        return gone;
    }

    public void leave() {
        gone = true;
    }
}
