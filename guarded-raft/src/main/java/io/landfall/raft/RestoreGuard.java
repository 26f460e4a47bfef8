package io.landfall.raft;

import io.microraft.RaftEndpoint;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RestoredRaftState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Defect 11. MicroRaft stores whether a replica votes in a record of its own. A crash can leave that record at odds
/// with the snapshot, and then the replica cannot restart. So a store need not keep the flag: it is derived here.
public final class RestoreGuard {
    private RestoreGuard() {}

    /// The state to restart a replica from. MicroRaft itself replays any promotion that is in `entries`.
    ///
    /// @param entries the log after the snapshot
    public static RestoredRaftState restore(
            RaftEndpoint self,
            RaftGroupMembersView initialMembers,
            RaftTermPersistentState term,
            @Nullable SnapshotEntry snapshot,
            List<LogEntry> entries) {
        RaftGroupMembersView members = snapshot == null ? initialMembers : snapshot.getGroupMembersView();
        RaftEndpointPersistentState endpoint = new DefaultRaftModelFactory()
                .createRaftEndpointPersistentStateBuilder()
                .setLocalEndpoint(self)
                .setVoting(members.getVotingMembers().contains(self))
                .build();
        return new RestoredRaftState(endpoint, initialMembers, term, snapshot, entries);
    }
}
