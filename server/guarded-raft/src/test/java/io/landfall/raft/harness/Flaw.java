package io.landfall.raft.harness;

/// A duty that a [Host] neglects on purpose, to show that a test notices.
public enum Flaw {
    /// Defect 2.
    UNGUARDED_PRE_VOTES,
    /// Defect 12.
    UNGUARDED_CHUNKS,
    /// Defect 13.
    UNGUARDED_LEARNERS,
    /// Defect 11.
    STORED_VOTING_FLAG,
    /// Breaks rule 1: a message leaves before what its replica wrote is durable.
    EARLY_MESSAGES,
    /// Breaks rule 2: the leader counts its own log before that is durable.
    EARLY_FLUSH,
    /// Reads trust the leader's lease.
    LEASE_READS,
    /// A replica sometimes restarts with an empty disk and its old identity.
    EMPTY_RESTARTS
}
