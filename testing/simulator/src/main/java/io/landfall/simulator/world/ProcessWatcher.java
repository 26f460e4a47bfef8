package io.landfall.simulator.world;

import io.landfall.replication.net.Network;

/// Hears of all that crosses one process's network and shared log, before the process can act on it.
public interface ProcessWatcher {
    ProcessWatcher NOBODY = new ProcessWatcher() {};

    /// The message is leaving, after every block that its loop wrote in the same turn has been [#appended].
    default void sent(int toNode, Network.Channel channel, int key, byte[] message) {}

    default void received(int fromNode, Network.Channel channel, int key, byte[] message) {}

    /// The block was on the disk when the process started.
    default void replayed(byte[] block) {}

    default void appended(byte[] block) {}

    /// An appended block has been synced.
    default void synced(byte[] block) {}
}
