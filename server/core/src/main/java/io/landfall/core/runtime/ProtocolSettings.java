package io.landfall.core.runtime;

import java.time.Duration;

/// The protocol's tuning. None of it bears on what is true.
///
/// @param depth the most rounds that a group has in flight
/// @param turn the longest that a reader may keep its keys before its part arrives, unless an earlier run took longer
/// @param patience the least that a transaction waits for a rival before either gives way, however fast the cluster is
/// @param convoys whether a node commits transactions in one round when it leads all their groups
public record ProtocolSettings(int depth, Duration turn, Duration patience, boolean convoys) {
    public ProtocolSettings withConvoys(boolean next) {
        return new ProtocolSettings(depth, turn, patience, next);
    }

    public static ProtocolSettings defaults() {
        return new ProtocolSettings(256, Duration.ofMillis(200), Duration.ofMillis(10), false);
    }
}
