package io.landfall.replication.member;

import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;

/// The follower's half of the fast path. It takes a request from [AppendBatcher] only if MicroRaft would do nothing
/// with it but append it: the request is from the known leader of this term, and continues the log exactly.
///
/// Such entries gather in the [LogTail], and the committed ones are applied many at a time. To Raft that is only news
/// of a commit that arrives late. MicroRaft never sees those, and is only told that its log now starts after them.
/// Invariant: MicroRaft's log followed by the tail is the member's log, and the tail is empty whenever MicroRaft runs.
final class AppendReceiver {
    private final RaftWorker worker;
    private final MemberLog log;
    private final LogTail tail;
    private final StateMachineHandle machine;
    private final RaftNodeImpl node;
    private final RaftState state;
    private final RaftStorage storage;
    private final RaftClock clock;
    private final LogTail.EntryVisitor apply;

    /// The tick in which MicroRaft takes the fast path to have last heard from the leader.
    private long heardAt = Long.MAX_VALUE;

    AppendReceiver(RaftMember member, RaftNodeImpl node, RaftStorage storage, RaftClock clock) {
        this.clock = clock;
        this.node = node;
        this.storage = storage;
        worker = member.worker();
        log = member.log();
        tail = log.tail();
        machine = member.machine();
        state = node.state();
        apply = (index, _, entry) -> member.apply(index, entry);
    }

    /// Returns false, having done nothing, if the request is MicroRaft's to handle.
    boolean accept(int from, long run, AppendBatcher.Append request) {
        boolean continuesTheLog = state.term() == request.term
                && state.role() == RaftRole.FOLLOWER
                && Peer.nodeOf(state.leader()) == from
                && node.getStatus() == RaftNodeStatus.ACTIVE
                && log.index().endsAt(request.term, request.previous);
        // A state that is ahead of the log has to be compared with the leader's entries, which the other path does.
        if (!continuesTheLog || machine.appliedIndex() != log.committed() || (!request.isHeartbeat() && !hasRoom())) {
            return false;
        }
        node.leaderHeartbeatReceived();
        heardAt = worker.now();
        tail.follow(request, log.committed());
        if (!request.isHeartbeat()) {
            tail.open(from, run, worker.now(), state.log().availableCapacity(), worker.tailBytes());
        }
        return true;
    }

    private boolean hasRoom() {
        return state.log().checkAvailableCapacity(tail.count() + 1)
                && !machine.isBacklogged()
                && !worker.writer().isBacklogged();
    }

    boolean isApplyDue() {
        return tail.sizeBytes() >= worker.tailBytes()
                || 2 * tail.count() >= state.log().availableCapacity();
    }

    boolean hasUnapplied() {
        return tail.committed() > state.commitIndex();
    }

    /// Call from a task of the consensus.
    void applyCommitted() {
        long committed = tail.committed();
        long inMicroRaft = Math.min(committed, state.log().lastLogOrSnapshotIndex());
        if (inMicroRaft > state.commitIndex()) {
            state.commitIndex(inMicroRaft);
            node.applyLogEntries();
        }
        if (committed > inMicroRaft) {
            SnapshotMetadata point = log.index().pointAt(committed);
            tail.removeThrough(committed, apply);
            point.becomeStartOf(state.log());
            state.commitIndex(committed);
            state.lastApplied(committed);
        }
        // What was applied may have left the state machine with no room.
        tail.close();
    }

    /// Moves the tail into MicroRaft's log. If this member is about to lead, it then has the last entries at hand.
    void handBack() {
        tail.close();
        if (tail.lastRowTick() > heardAt) {
            heardAt = tail.lastRowTick();
            clock.asOf(heardAt, node::leaderHeartbeatReceived);
        }
        if (tail.count() > 0) {
            log.indexTail();
            storage.withoutWriting(() -> tail.removeThrough(
                    Long.MAX_VALUE,
                    (index, term, entry) -> state.log().appendEntry(ValueCodec.entry(index, term, entry))));
        }
    }
}
