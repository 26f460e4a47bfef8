package io.landfall.raft;

import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import java.util.List;

/// The guards that work on messages. They assume that snapshots from followers are turned off. A message that they
/// leave alone costs no allocation, and one that they rewrite is built by MicroRaft's default model factory.
public final class TransportGuards {
    private static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

    private TransportGuards() {}

    /// Call this in place of [RaftNode#handle].
    ///
    /// Defect 2: a pre-vote is never refused for its term alone. The asker goes on to a real vote, whose refusal
    /// does teach it the newer term. A pre-vote changes no state, so this is safe.
    ///
    /// Defect 12: a snapshot chunk from a deposed leader is dropped, because there may be no leader to answer.
    public static void deliver(RaftNode receiver, RaftMessage message) {
        if (message instanceof PreVoteRequest request) {
            int term = receiver.getTerm().getTerm();
            receiver.handle(request.getTerm() < term ? inTerm(term, request) : request);
        } else if (!(message instanceof InstallSnapshotRequest chunk) || chunk.isSenderLeader()) {
            receiver.handle(message);
        }
    }

    /// Call this first in `Transport.send`, and send what it returns.
    ///
    /// Defect 13: learners get only committed entries. A learner whose log is the newest cannot stand for election,
    /// yet it refuses the voters that hold its abandoned promotion.
    public static RaftMessage outbound(RaftNode sender, RaftEndpoint target, RaftMessage message) {
        if (message instanceof AppendEntriesRequest append
                && hasUncommittedEntries(append)
                && !sender.getEffectiveMembers().getVotingMembers().contains(target)) {
            return committedPart(append);
        }
        return message;
    }

    private static boolean hasUncommittedEntries(AppendEntriesRequest append) {
        List<LogEntry> entries = append.getLogEntries();
        return !entries.isEmpty() && entries.getLast().getIndex() > append.getCommitIndex();
    }

    private static PreVoteRequest inTerm(int term, PreVoteRequest request) {
        return MODELS.createPreVoteRequestBuilder()
                .setGroupId(request.getGroupId())
                .setSender(request.getSender())
                .setTerm(term)
                .setLastLogTerm(request.getLastLogTerm())
                .setLastLogIndex(request.getLastLogIndex())
                .build();
    }

    private static AppendEntriesRequest committedPart(AppendEntriesRequest append) {
        List<LogEntry> committed = append.getLogEntries().stream()
                .filter(entry -> entry.getIndex() <= append.getCommitIndex())
                .toList();
        return MODELS.createAppendEntriesRequestBuilder()
                .setGroupId(append.getGroupId())
                .setSender(append.getSender())
                .setTerm(append.getTerm())
                .setCommitIndex(append.getCommitIndex())
                .setPreviousLogTerm(append.getPreviousLogTerm())
                .setPreviousLogIndex(append.getPreviousLogIndex())
                .setQuerySequenceNumber(append.getQuerySequenceNumber())
                .setFlowControlSequenceNumber(append.getFlowControlSequenceNumber())
                .setLogEntries(committed)
                .build();
    }
}
