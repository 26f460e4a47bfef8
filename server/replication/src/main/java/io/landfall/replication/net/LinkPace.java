package io.landfall.replication.net;

/// Says how far apart one link's writes should be. Called on the network's loop.
public interface LinkPace {
    LinkPace NONE = (_, _) -> 0;

    /// Records a write, and returns how many nanoseconds should pass before the next.
    long wrote(int messages, long nowNanos);
}
