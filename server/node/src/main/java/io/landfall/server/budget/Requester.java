package io.landfall.server.budget;

import io.landfall.core.runtime.MemoryAccount;
import org.jspecify.annotations.Nullable;

/// Whom some work is for, and whether they still wait for it. Any thread may call.
public final class Requester {
    /// For what a node asks on its own behalf.
    public static final Requester NODE = new Requester(MemoryAccount.NO_CLIENT);

    private final int client;
    private final @Nullable Requester whole;
    private volatile boolean gone;

    /// @param client from [ClientIds]
    public Requester(int client) {
        this(client, null);
    }

    private Requester(int client, @Nullable Requester whole) {
        this.client = client;
        this.whole = whole;
    }

    /// For some of this one's work. It is gone once it has left, or this one has.
    public Requester forPart() {
        return new Requester(client, this);
    }

    public int client() {
        return client;
    }

    public boolean isGone() {
        return gone || (whole != null && whole.isGone());
    }

    public void leave() {
        gone = true;
    }
}
