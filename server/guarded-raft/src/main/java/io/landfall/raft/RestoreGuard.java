package io.landfall.raft;

import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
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
    private static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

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
        boolean votes = members.getVotingMembers().contains(self);
        RaftEndpointPersistentState endpoint = MODELS.createRaftEndpointPersistentStateBuilder()
                .setLocalEndpoint(self)
                .setVoting(votes)
                .build();
        return new RestoredRaftState(
                endpoint, votes ? initialMembers : withoutVote(self, initialMembers), term, snapshot, entries);
    }

    /// MicroRaft cannot demote a founder while it restores, so a founder that no longer votes poses as one that
    /// never did. The snapshot's members replace the initial ones at once, so nothing else depends on this.
    private static RaftGroupMembersView withoutVote(RaftEndpoint self, RaftGroupMembersView initialMembers) {
        List<RaftEndpoint> voters = initialMembers.getVotingMembers().stream()
                .filter(voter -> !voter.equals(self))
                .toList();
        return MODELS.createRaftGroupMembersViewBuilder()
                .setMembers(initialMembers.getMembers())
                .setVotingMembers(voters)
                .build();
    }
}
