package io.landfall.raft.faults;

/// The first promise that a run broke.
record Violation(long seed, Kind kind, String what) {
    enum Kind {
        SAFETY,
        LIVENESS,
        EXCEPTION
    }
}
