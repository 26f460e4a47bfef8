package io.landfall.replication.member;

import io.microraft.impl.log.RaftLog;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import java.util.List;

/// A committed entry, with all that Raft needs to go on from there without the entries up to it.
record SnapshotMetadata(long index, int term, Configuration members) {
    static SnapshotMetadata beginning(List<Integer> founders) {
        return new SnapshotMetadata(0, 0, Configuration.founding(founders));
    }

    /// MicroRaft's snapshots hold no state. They only mark where its log on the heap begins.
    SnapshotEntry asSnapshot() {
        return asSnapshot(members.asView());
    }

    /// Has MicroRaft's log begin here.
    void becomeStartOf(RaftLog log) {
        RaftGroupMembersView earlier =
                log.snapshotIndex() == 0 ? null : log.snapshotEntry().getGroupMembersView();
        // Both are committed, so the same index is the same configuration.
        log.setSnapshot(
                earlier != null && earlier.getLogIndex() == members.index() ? asSnapshot(earlier) : asSnapshot());
    }

    private SnapshotEntry asSnapshot(RaftGroupMembersView view) {
        return RaftMessageCodec.MODELS
                .createSnapshotEntryBuilder()
                .setIndex(index)
                .setTerm(term)
                .setGroupMembersView(view)
                .setSnapshotChunks(List.of())
                .build();
    }
}
