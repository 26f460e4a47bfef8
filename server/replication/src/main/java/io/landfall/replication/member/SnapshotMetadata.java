package io.landfall.replication.member;

import io.microraft.model.log.SnapshotEntry;
import java.util.List;

/// A committed entry, with all that Raft needs to go on from there without the entries up to it.
record SnapshotMetadata(long index, int term, Configuration members) {
    static SnapshotMetadata beginning(List<Integer> founders) {
        return new SnapshotMetadata(0, 0, Configuration.founding(founders));
    }

    /// MicroRaft's snapshots hold no state. They only mark where its log on the heap begins.
    SnapshotEntry asSnapshot() {
        return RaftMessageCodec.MODELS
                .createSnapshotEntryBuilder()
                .setIndex(index)
                .setTerm(term)
                .setGroupMembersView(members.asView())
                .setSnapshotChunks(List.of())
                .build();
    }
}
