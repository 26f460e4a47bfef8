package io.landfall.server.common;

import io.landfall.core.directory.BalancingSettings;
import io.landfall.core.runtime.ProtocolSettings;
import io.landfall.replication.RaftSettings;
import java.time.Duration;

/// What an operator may set.
///
/// @param maxTimeout the longest `timeout` that a transaction may ask for
/// @param maxHold the longest `hold` that a transaction may ask for
/// @param relayAbove in a cluster of more nodes than this, the protocol's messages go through other nodes
public record NodeSettings(
        ProtocolSettings protocol,
        RaftSettings raft,
        Duration maxTimeout,
        Duration maxHold,
        BalancingSettings balancing,
        int relayAbove) {
    private static final int RELAY_ABOVE = 128;

    public static NodeSettings defaults() {
        return new NodeSettings(
                ProtocolSettings.defaults(),
                RaftSettings.defaults(),
                Duration.ofMinutes(1),
                Duration.ofMinutes(1),
                BalancingSettings.defaults(),
                RELAY_ABOVE);
    }

    public NodeSettings withRelayAbove(int nodes) {
        return new NodeSettings(protocol, raft, maxTimeout, maxHold, balancing, nodes);
    }
}
