package io.landfall.replication.member;

import io.landfall.raft.RestoreGuard;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import java.util.List;

/// MicroRaft's store. Its methods return before their data is durable, which [MicroRaftAdapter] makes up for.
///
/// Only terms, votes and entries are written. A new entry replaces the old ones by itself, the rest of what
/// MicroRaft would store follows from the [MemberLog], and [Checkpointer] decide what to trim.
final class RaftStorage implements RaftStore {
    private final MemberLog log;
    private long leaderCommitted;
    private boolean isWriting = true;

    RaftStorage(MemberLog log) {
        this.log = log;
    }

    /// The commit index that came with the entries about to be stored.
    void leaderCommitted(long index) {
        leaderCommitted = index;
    }

    /// Runs a task that gives MicroRaft entries which are in the shared log already.
    void withoutWriting(Runnable task) {
        isWriting = false;
        task.run();
        isWriting = true;
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        log.write(log.hardState().withVote(state.getTerm(), Peer.nodeOf(state.getVotedFor())));
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        if (isWriting) {
            log.append(entries, Math.max(log.committed(), leaderCommitted));
        }
    }

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void truncateLogEntriesFrom(long index) {}

    @Override
    public void truncateLogEntriesUntil(long index) {}

    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {}

    @Override
    public void flush() {}

    /// What MicroRaft starts from: a snapshot at the last committed entry, and the entries after it.
    RestoredRaftState restore(Peer self, List<LogEntry> uncommitted) {
        HardState hardState = log.hardState();
        SnapshotMetadata point = log.index().pointAt(log.committed());
        return RestoreGuard.restore(
                self,
                // Not the founders: MicroRaft cannot restore a founder that is no longer a voter.
                new Configuration(0, point.members().all(), point.members().voters()).asView(),
                RaftMessageCodec.MODELS
                        .createRaftTermPersistentStateBuilder()
                        .setTerm(hardState.term())
                        .setVotedFor(hardState.vote() == Peer.NOBODY ? null : new Peer(hardState.vote()))
                        .build(),
                point.index() == 0 ? null : point.asSnapshot(),
                uncommitted);
    }
}
