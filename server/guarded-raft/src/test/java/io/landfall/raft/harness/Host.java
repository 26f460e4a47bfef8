package io.landfall.raft.harness;

import io.landfall.raft.RestoreGuard;
import io.landfall.raft.TransportGuards;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import java.util.Set;

/// The program around MicroRaft. It uses the shipped guards, except where a flaw bypasses one of them.
public record Host(Set<Flaw> flaws) {
    public static final Host SOUND = new Host(Set.of());

    public static Host with(Flaw flaw) {
        return new Host(Set.of(flaw));
    }

    public boolean has(Flaw flaw) {
        return flaws.contains(flaw);
    }

    public void deliver(RaftNode receiver, RaftMessage message) {
        if ((message instanceof PreVoteRequest && has(Flaw.UNGUARDED_PRE_VOTES))
                || (message instanceof InstallSnapshotRequest && has(Flaw.UNGUARDED_CHUNKS))) {
            receiver.handle(message);
        } else {
            TransportGuards.deliver(receiver, message);
        }
    }

    public RaftMessage outbound(RaftNode sender, RaftEndpoint target, RaftMessage message) {
        return has(Flaw.UNGUARDED_LEARNERS) ? message : TransportGuards.outbound(sender, target, message);
    }

    public RestoredRaftState restore(RestoredRaftState stored) {
        if (has(Flaw.STORED_VOTING_FLAG)) {
            return stored;
        }
        return RestoreGuard.restore(
                stored.getLocalEndpointPersistentState().getLocalEndpoint(),
                stored.getInitialGroupMembers(),
                stored.getTermPersistentState(),
                stored.getSnapshotEntry(),
                stored.getLogEntries());
    }
}
