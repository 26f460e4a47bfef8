package io.landfall.replication.loop;

/// Whether a node waits for more work, to save CPU. See `journal/leader-plan.md`.
public enum Pace {
    /// Its loops keep a beat and its log a gap between syncs, as far as the load calls for.
    BATCHED,

    /// Neither does. A convoy's blocks are batches already, so a follower would only add to every wait.
    PROMPT,

    /// Nor do its loops wait for a cycle, however light the load. A convoy's leader passes each transaction
    /// between its loops several times.
    FREE
}
