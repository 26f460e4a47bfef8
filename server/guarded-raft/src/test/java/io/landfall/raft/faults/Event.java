package io.landfall.raft.faults;

/// What the runs count, so that a test can tell that they were not idle.
enum Event {
    WRITE,
    READ,
    ELECTION,
    CRASH,
    PARTITION,
    PAUSE,
    SNAPSHOT_LOAD,
    LEADER_REMOVED,
    OTHER_MEMBERSHIP_CHANGE
}
