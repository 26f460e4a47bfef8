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
    /// Bits flip under a running node, which may meet them as it feeds old entries to another.
    ROT,
    SLOW_DISK,
    /// An empty node takes the place of one that is dead for good, or only thought to be.
    REPLACE,
    /// An empty node joins, and groups move onto it.
    JOIN,
    /// A node is drained, and removed the moment that is said to be safe.
    DRAIN,
    /// A node dies for good, and nobody tells the cluster.
    ABANDON,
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
    FALSE_DISCONNECT,
    /// The others replace a node's leaders at once, while it is cut off and still believes that it leads.
    DEPOSE,
    /// A coordinator sleeps with parts staged, and wakes while its successor is half-way through committing them.
    OVERSLEEP,
    /// Makes partials on purpose, and fails a node just as they are being repaired.
    STRAND
}
