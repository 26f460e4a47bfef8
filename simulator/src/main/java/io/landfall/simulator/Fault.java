package io.landfall.simulator;

/// What the [Nemesis] can do.
enum Fault {
    CRASH,
    CRASH_ALL,
    /// A write or an fsync fails, which must stop the node.
    DISK_FAILURE,
    POWER_LOSS,
    POWER_LOSS_ALL,
    OLD_DISK,
    EMPTY_DISK,
    FLIPPED_BIT,
    SLOW_DISK,
    /// A node dies for good, and an empty one takes its place.
    REPLACE,
    PAUSE,
    CLOCK_SKEW,
    STEP_DOWN,
    /// Nodes drop one step of the protocol, which makes orphans, revocations and partials.
    STALL,
    /// Messages are lost, repeated and reordered.
    BAD_WEATHER,
    PARTITION,
    ONE_WAY_CUTS,
    SLOW_LINKS,
    FALSE_DISCONNECT
}
