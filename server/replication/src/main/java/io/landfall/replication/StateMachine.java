package io.landfall.replication;

/// What one member of a group does with its log. Every call comes on the group's loop; one that throws stops the node.
public interface StateMachine {
    interface Factory {
        /// Loads what the [StateStore] holds of the group. Called at start, and again after a copy replaces that.
        StateMachine open(int group);
    }

    /// The last index applied. After opening, that is the last one saved.
    long appliedIndex();

    /// The term of that entry. It is saved with the index, so that a state can be compared with a log that it is
    /// ahead of.
    int appliedTerm();

    /// Applies the committed entry after [#appliedIndex]. Raft's own entries arrive empty. The array is never altered.
    void apply(long index, int term, byte[] entry);

    /// This member leads, and has applied every entry of earlier terms.
    void lead(Leadership leadership);

    /// The leadership has ended, and none of its callbacks will run. What it appended may or may not commit.
    void follow();

    /// Whether this leader has work that a successor might not be able to finish. A handover waits a while for it.
    /// Only a handover that is under way asks, so the state machine may take that as its cue to wind such work up.
    default boolean hasFragileWork() {
        return false;
    }

    /// Whether it has such work that a short wait is unlikely to end. That puts off a handover which can be put off.
    default boolean hasStuckWork() {
        return false;
    }

    /// Whether this leader's group must keep its voters for now.
    default boolean pinsVoters() {
        return false;
    }

    /// Whether its writes wait for a slow store. A follower takes no entries meanwhile, and catches up afterwards.
    default boolean isBacklogged() {
        return false;
    }

    /// A hint for routing: the node that leads, or -1.
    void leaderChanged(int node);

    /// Writes all that has been applied to the [StateStore], though not durably, and then calls back on the loop.
    /// A state machine may also save whenever it likes.
    void save(Runnable saved);

    /// Stops all timers and saving, and calls back on the loop once no write is outstanding.
    void close(Runnable closed);
}
