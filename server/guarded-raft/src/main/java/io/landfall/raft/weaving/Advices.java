package io.landfall.raft.weaving;

import io.landfall.raft.FailureHandler;
import io.landfall.raft.Patch;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import net.bytebuddy.asm.Advice;
import org.slf4j.Logger;

/// The code that [Weaver] inlines into MicroRaft. It is copied into the patched method, so it can call no helper here.
@SuppressWarnings("UnusedVariable") // Assigning to an @Advice.Return parameter sets the method's result.
final class Advices {
    private Advices() {}

    static Class<?> of(Patch patch) {
        return switch (patch) {
            case FULL_MAJORITY -> FullMajority.class;
            case SEND_HINT -> SendHint.class;
            case FOLLOW_HINT -> FollowHint.class;
            case NO_OUTSIDER_VOTE -> NoOutsiderVote.class;
            case NO_CHANGE_DURING_TRANSFER -> NoChangeDuringTransfer.class;
            case LOG_HEADROOM -> LogHeadroom.class;
            case COMPACT_FORWARD_ONLY -> CompactForwardOnly.class;
            case PRE_VOTE_AGAIN -> PreVoteAgain.class;
            case ANSWER_OLD_SNAPSHOT -> AnswerOldSnapshot.class;
            case REPORT_FAILURES -> ReportFailures.class;
        };
    }

    /// Defect 1: commits and reads need a full majority, also with an even number of voters.
    static final class FullMajority {
        @Advice.OnMethodExit
        static void exit(@Advice.This RaftState state, @Advice.Return(readOnly = false) int quorum) {
            quorum = state.effectiveGroupMembers().getMajorityQuorumSize();
        }
    }

    /// Defect 3: what a task throws goes to the executor, if that is a [FailureHandler].
    static final class ReportFailures {
        @Advice.OnMethodExit
        static void exit(@Advice.FieldValue("node") RaftNodeImpl node, @Advice.Return(readOnly = false) Logger logger) {
            if (node.getExecutor() instanceof FailureHandler handler) {
                logger = FailureHandler.asLogger(handler);
            }
        }
    }

    /// Defects 5 and 6, follower's half: a refusal names the index to resume from, or 0 if the request was stale.
    static final class SendHint {
        @Advice.OnMethodExit
        static void exit(
                @Advice.FieldValue("node") RaftNodeImpl node,
                @Advice.FieldValue("message") RaftMessage message,
                @Advice.Return(readOnly = false) RaftMessage refusal) {
            AppendEntriesRequest request = (AppendEntriesRequest) message;
            RaftState state = node.state();
            RaftLog log = state.log();
            long resume = request.getPreviousLogIndex();
            if (request.getTerm() < state.term()) {
                resume = 0;
            } else if (resume > log.lastLogOrSnapshotIndex()) {
                resume = log.lastLogOrSnapshotIndex() + 1;
            } else {
                while (resume - 1 > state.commitIndex()
                        && log.getLogEntry(resume - 1).getTerm()
                                == log.getLogEntry(resume).getTerm()) {
                    resume--; // skips the whole conflicting term
                }
            }
            AppendEntriesFailureResponse plain = (AppendEntriesFailureResponse) refusal;
            refusal = node.getModelFactory()
                    .createAppendEntriesFailureResponseBuilder()
                    .setGroupId(plain.getGroupId())
                    .setSender(plain.getSender())
                    .setTerm(plain.getTerm())
                    .setQuerySequenceNumber(plain.getQuerySequenceNumber())
                    .setFlowControlSequenceNumber(plain.getFlowControlSequenceNumber())
                    .setExpectedNextIndex(resume)
                    .build();
        }
    }

    /// Defects 5 and 6, leader's half: jumps back to the hint. Lowering a match index can only delay a commit.
    static final class FollowHint {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static boolean skipOriginal() {
            return true;
        }

        @Advice.OnMethodExit
        static void exit(
                @Advice.FieldValue("node") RaftNodeImpl node,
                @Advice.Argument(0) AppendEntriesFailureResponse refusal,
                @Advice.Return(readOnly = false) boolean resend) {
            FollowerState follower = node.state().leaderState().getFollowerState(refusal.getSender());
            long resume = refusal.getExpectedNextIndex();
            long sequence = refusal.getFlowControlSequenceNumber();
            boolean latest = follower.responseReceived(sequence, node.getClock().millis());
            boolean heartbeat = sequence == 0;
            resend = resume > 0
                    && resume < follower.nextIndex()
                    && (resume > follower.matchIndex() || latest || heartbeat);
            if (resend) {
                follower.nextIndex(resume);
                follower.matchIndex(Math.min(follower.matchIndex(), resume - 1));
            }
        }
    }

    /// Defect 7: a candidate always counts its own vote, so one that is no longer a voter needs one vote more.
    static final class NoOutsiderVote {
        @Advice.OnMethodExit
        static void exit(@Advice.This RaftState state, @Advice.Return(readOnly = false) int quorum) {
            if (state.leaderState() == null && !state.isVotingMember(state.localEndpoint())) {
                quorum++;
            }
        }
    }

    /// A precaution against late hints: a follower answers the offer of a snapshot older than its commit index.
    static final class AnswerOldSnapshot {
        @Advice.OnMethodEnter
        static void enter(
                @Advice.FieldValue("node") RaftNodeImpl node, @Advice.Argument(0) InstallSnapshotRequest offer) {
            RaftState state = node.state();
            if (offer.isSenderLeader() && offer.getSnapshotIndex() < state.commitIndex()) {
                node.send(
                        offer.getSender(),
                        node.getModelFactory()
                                .createAppendEntriesSuccessResponseBuilder()
                                .setGroupId(node.getGroupId())
                                .setSender(state.localEndpoint())
                                .setTerm(state.term())
                                .setQuerySequenceNumber(offer.getQuerySequenceNumber())
                                .setFlowControlSequenceNumber(offer.getFlowControlSequenceNumber())
                                .setLastLogIndex(state.commitIndex())
                                .build());
            }
        }
    }

    /// Defect 14: a candidate that times out goes back to pre-voting, instead of raising its term for ever.
    static final class PreVoteAgain {
        @Advice.OnMethodEnter
        static void enter(@Advice.FieldValue("node") RaftNodeImpl node) {
            if (node.state().role() == RaftRole.CANDIDATE) {
                node.toFollower(node.state().term());
                node.runPreVote();
            }
        }
    }

    /// Defect 9: log slots that clients cannot fill, left for the entries that new leaders must append.
    static final class LogHeadroom {
        @Advice.OnMethodExit
        static void exit(@Advice.Return(readOnly = false) int capacity) {
            capacity += 1_000;
        }
    }

    /// Defect 10: compaction never moves the start of the log back over entries that are already gone.
    static final class CompactForwardOnly {
        @Advice.OnMethodExit
        static void exit(@Advice.This RaftNodeImpl node, @Advice.Return(readOnly = false) long dropUntil) {
            RaftLog log = node.state().log();
            while (dropUntil < log.snapshotIndex() && !log.containsLogEntry(dropUntil + 1)) {
                dropUntil++;
            }
        }
    }

    /// Defect 8: no membership change during a leadership transfer, whose target it might remove.
    static final class NoChangeDuringTransfer {
        @Advice.OnMethodExit
        static void exit(@Advice.This RaftNodeImpl node, @Advice.Return(readOnly = false) boolean allowed) {
            allowed &= node.state().leadershipTransferState() == null;
        }
    }
}
