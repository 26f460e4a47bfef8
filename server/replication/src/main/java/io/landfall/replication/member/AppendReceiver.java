package io.landfall.replication.member;

import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;

/// The follower's half of the fast path. It takes a request from [AppendBatcher] only if MicroRaft would do nothing
/// with it but append it: the request is from the known leader of this term, and continues the log exactly. It
/// updates MicroRaft's own log, so MicroRaft can take the next request as if it had taken this one.
///
/// Committed entries are applied several at a time, because most of the cost of one small entry is in bringing the
/// group's state into the processor's cache. To Raft that is only news of a commit that arrives late.
final class AppendReceiver {
    /// Entries are applied once they weigh this much together, which is about 20 small ones.
    private static final int APPLY_AT_BYTES = 8 << 10;

    private static final int ENTRY_WEIGHT_BYTES = 256;

    private final RaftWorker worker;
    private final MemberLog log;
    private final StateMachineHandle machine;
    private final RaftNodeImpl node;
    private final RaftState state;
    private final RaftStorage storage;

    /// The leader has said that this member's log is committed up to here, so those entries are never replaced.
    private long leaderCommitted;

    private long unappliedBytes;

    AppendReceiver(RaftMember member, RaftNodeImpl node, RaftStorage storage) {
        this.node = node;
        this.storage = storage;
        worker = member.worker();
        log = member.log();
        machine = member.machine();
        state = node.state();
    }

    /// Returns false, having done nothing, if the request is MicroRaft's to handle.
    boolean accept(int from, AppendBatcher.Append request) {
        byte[] entry = request.entry;
        boolean continuesTheLog = state.term() == request.term
                && state.role() == RaftRole.FOLLOWER
                && Peer.nodeOf(state.leader()) == from
                && node.getStatus() == RaftNodeStatus.ACTIVE
                && log.index().endsAt(request.term, request.previous);
        // A state that is ahead of the log has to be compared with the leader's entries, which the other path does.
        if (!continuesTheLog || machine.appliedIndex() != log.committed() || (entry != null && !hasRoom())) {
            return false;
        }
        node.leaderHeartbeatReceived();
        leaderCommitted = Math.max(leaderCommitted, request.committed);
        if (entry != null) {
            storage.leaderCommitted(leaderCommitted);
            state.log().appendEntry(ValueCodec.entry(request.previous + 1, request.term, entry));
            storage.leaderCommitted(0);
            unappliedBytes += ENTRY_WEIGHT_BYTES + entry.length;
        }
        return true;
    }

    boolean isApplyDue() {
        return unappliedBytes >= APPLY_AT_BYTES;
    }

    boolean hasUnapplied() {
        return leaderCommitted > state.commitIndex();
    }

    /// Call before MicroRaft is given anything that could change this member's role.
    void applyCommitted() {
        if (hasUnapplied()) {
            unappliedBytes = 0;
            state.commitIndex(leaderCommitted);
            node.applyLogEntries();
        }
    }

    private boolean hasRoom() {
        return state.log().checkAvailableCapacity(1)
                && !machine.isBacklogged()
                && !worker.writer().isBacklogged();
    }
}
