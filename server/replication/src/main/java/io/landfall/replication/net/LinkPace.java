package io.landfall.replication.net;

/// Says how far apart one link's writes should be. Called on the network's loop.
public interface LinkPace {
    LinkPace NONE = (_, _) -> 0;

    /// Records a write, and returns how many nanoseconds should pass before the next.
    long wrote(int messages, long nowNanos);

    /// How long this node's gaps are, in percent of their usual length, if the write that is about to be
    /// made should tell the peer. Otherwise 0.
    default int stretchToTell(long nowNanos) {
        return 0;
    }

    /// Takes what the peer has told. Called on any loop.
    default void heardStretch(int percent, long nowNanos) {}
}
