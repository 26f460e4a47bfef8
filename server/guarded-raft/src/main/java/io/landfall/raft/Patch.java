package io.landfall.raft;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/// The methods of MicroRaft that the build changes. `weaving.Advices` has each change and its reason.
public enum Patch {
    FULL_MAJORITY("state.RaftState", "logReplicationQuorumSize"),
    SEND_HINT("handler.AppendEntriesRequestHandler", "createAppendEntriesFailureResponse"),
    FOLLOW_HINT("handler.AppendEntriesFailureResponseHandler", "updateNextIndex"),
    NO_OUTSIDER_VOTE("state.RaftState", "leaderElectionQuorumSize"),
    NO_CHANGE_DURING_TRANSFER("RaftNodeImpl", "canReplicateNewOperation"),
    LOG_HEADROOM("log.RaftLog", "getLogCapacity"),
    COMPACT_FORWARD_ONLY("RaftNodeImpl", "findHighestLogIndexToTruncateUntilSnapshotIndex"),
    PRE_VOTE_AGAIN("task.LeaderElectionTimeoutTask", "doRun"),
    ANSWER_OLD_SNAPSHOT("handler.InstallSnapshotRequestHandler", "checkSnapshotIndex"),
    REPORT_FAILURES("task.RaftNodeStatusAwareTask", "getLogger");

    /// Marks a method of MicroRaft that carries its patch.
    @Retention(RetentionPolicy.RUNTIME)
    @Target(ElementType.METHOD)
    public @interface Applied {}

    private final String className;
    private final String methodName;

    Patch(String className, String methodName) {
        this.className = "io.microraft.impl." + className;
        this.methodName = methodName;
    }

    public String className() {
        return className;
    }

    public String methodName() {
        return methodName;
    }
}
