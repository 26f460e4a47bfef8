package io.landfall.simulator;

import java.util.List;
import java.util.stream.Stream;

/// What the [Nemesis] can do.
enum Fault {
    CRASH,
    CRASH_ALL,
    /// A planned stop, as in a rolling restart.
    STOP,
    /// A write or an fsync fails, which must stop the node.
    DISK_FAILURE,
    POWER_LOSS,
    POWER_LOSS_ALL,
    OLD_DISK,
    EMPTY_DISK,
    FLIPPED_BIT,
    /// Bits flip under a running node, which may meet them as it feeds old entries to another.
    ROT,
    /// A row of some group rots in a node's store.
    STORE_ROT,
    SLOW_DISK,
    /// The log, the store or both finish nothing for a while, and the node goes on answering.
    HUNG_DISK,
    /// One node is late, loses packets, is short of CPU or syncs slowly, mostly for long enough to be shunned.
    /// It may also report steal or full loops, for which the directory moves leaders.
    SICK_NODE,
    /// Other work has taken nearly all of the memory budget, so requests and parts find no room.
    NO_MEMORY,
    /// A node's folder moves to another machine, or the node moves back to the one that it left.
    MOVE,
    /// A second process starts with the ID of one that is still running.
    DUPLICATE,
    /// Machines whose nodes were retired start again, empty or with their old disks.
    RETIRED_RETURN,
    /// After a power cut some nodes are late, and the operator proceeds without them. They return one by one.
    LATE_NODES,
    /// Three members of a group commit without the other two. Then two of the three go, the other two come
    /// back, and the one member that is in both majorities suffers a fault.
    BARE_MAJORITY,
    /// The links among a group's members are drawn afresh again and again, by choice while its members change.
    SCRAMBLE,
    /// An empty node takes the place of one that is dead for good, or only thought to be.
    REPLACE,
    /// An empty node joins, and groups move onto it.
    JOIN,
    /// A node is drained, and removed the moment that is said to be safe. Some drains are cancelled.
    DRAIN,
    /// A node dies, and nobody tells the cluster. It may be drained later, or come back.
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
    /// Some nodes cannot call the others, or cannot be called by them. Connections the other way still work.
    FIREWALL,
    SLOW_LINKS,
    FALSE_DISCONNECT,
    /// The others replace a node's leaders at once, while it is cut off and still believes that it leads.
    DEPOSE,
    /// A coordinator sleeps with parts staged, and wakes while its successor is half-way through committing them.
    OVERSLEEP,
    /// Makes partials on purpose, and fails a node just as they are being repaired.
    STRAND;

    /// The faults that strike one node's process or disk.
    static final List<Fault> OF_ONE_NODE =
            List.of(CRASH, DISK_FAILURE, POWER_LOSS, OLD_DISK, EMPTY_DISK, FLIPPED_BIT, STORE_ROT, MOVE, DUPLICATE);

    /// The faults that test how a node comes back, and how a cluster changes its nodes.
    static final List<Fault> OF_RECOVERY = Stream.concat(
                    OF_ONE_NODE.stream(),
                    Stream.of(
                            POWER_LOSS_ALL,
                            REPLACE,
                            JOIN,
                            DRAIN,
                            ABANDON,
                            RETIRED_RETURN,
                            LATE_NODES,
                            BARE_MAJORITY,
                            SCRAMBLE,
                            PAUSE))
            .toList();
}
