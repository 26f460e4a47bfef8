package io.landfall.replication.member;

/// A member's timeouts, in ticks of its loop. Five ticks make a heartbeat, so a tick is 50 ms by default.
///
/// A loop that is stalled does not tick. So a member never blames others for time in which it was not listening.
final class TimeoutTicks {
    static final int HEARTBEAT = 5;
    /// For this long after hearing from its leader, a follower helps nobody else to be elected.
    static final int LOYALTY = 4 * HEARTBEAT;
    /// A follower that hears nothing for this long looks for a new leader.
    static final int LEADER_TIMEOUT = 5 * HEARTBEAT;
    /// The same if the leader's node says that it is behind with its work, or with steady leaders. It outlasts a pause
    /// of 2 s, and leaves a transaction some of its default timeout.
    static final int PATIENT_LEADER_TIMEOUT = 12 * HEARTBEAT;

    /// A leader that hears from no majority for this long steps down. Answers wait for disks, so it is patient.
    static final int QUORUM_TIMEOUT = 10 * HEARTBEAT;
    /// The same, while the followers say that they are waiting for their disks.
    static final int SLOW_QUORUM_TIMEOUT = 60 * HEARTBEAT;
    /// A follower that has not answered for this long is sent no more entries, only questions.
    static final int SILENCE = 4 * HEARTBEAT;
    /// A request for old entries or for a page of a copy is repeated after this long.
    static final int RESEND = 4 * HEARTBEAT;
    /// Both ends forget a copy that has not moved for this long.
    static final int COPY_TIMEOUT = 120 * HEARTBEAT;
    /// The longest that a leader holds its entries back at a time, for a [WritePause].
    static final int LONGEST_PAUSE = 4 * HEARTBEAT;
    /// A node has stalled once a read or a write of its log or its store has taken this long.
    static final int DISK_TIMEOUT = 20 * HEARTBEAT;
    /// The same for a flush, which may have hundreds of megabytes to write.
    static final int FLUSH_TIMEOUT = 240 * HEARTBEAT;
    /// It counts as stalled for this much longer, so that groups do not go back to a disk that stalls again and again.
    static final int STALL_MEMORY = 40 * HEARTBEAT;
    /// A log that has had no write for this long is given one, so that a disk which hangs shows in an idle node too.
    static final int DISK_PROBE = 8 * HEARTBEAT;

    private TimeoutTicks() {}
}
