package io.landfall.core.runtime;

import java.time.Duration;

/// The protocol's tuning. None of it bears on what is true.
///
/// @param depth the most rounds that a group has in flight
/// @param turn the longest that a reader may keep its keys before its part arrives, unless an earlier run took longer
/// @param patience the least that a transaction waits for a rival before either gives way, however fast the cluster is
public record ProtocolSettings(int depth, Duration turn, Duration patience) {
    public static ProtocolSettings defaults() {
        return new ProtocolSettings(256, Duration.ofMillis(200), Duration.ofMillis(10));
    }
}
