package io.landfall.replication.member;

import static java.util.Objects.requireNonNull;

import io.landfall.raft.TransportGuards;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNodeStatus;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftGroupMembersState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.RaftMessage;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The leader's half of the fast path, which replicates through [AppendBatcher] in the steady state of one term.
///
/// A voter is *streaming* while no change of members is open and every entry of the log has been sent to it. It is then
/// sent each new entry at once, without waiting for its answers, and MicroRaft's own requests to it are dropped. After
/// a refusal, a long silence or a change of members, MicroRaft serves it again, one request at a time, until one of
/// those requests reaches the end of the log.
///
/// The log, the commit index and the match indexes are MicroRaft's own, and this class updates them as MicroRaft's
/// handlers would. So either path may take the next step at any moment, and no state is handed over. What is kept here
/// decides only who sends. `testing/models/fast-path.pml` checks that.
///
/// The exception is an entry that need not be applied as soon as it commits. It goes into the [LogTail], and so does
/// news
/// of commits until MicroRaft has been given that tail, which happens before it next runs.
final class AppendPipeline {
    /// A streaming voter that has entries to acknowledge, and acknowledges none for this long, may have missed some.
    private static final int STALL_TICKS = 3;

    private static final long NOTHING_SENT = -1;

    /// Another voter, in one configuration.
    private static final class Voter {
        final Peer peer;
        final int node;
        final FollowerState state;

        /// Whether it has accepted a request since it was last handed back.
        boolean accepting;

        long sentThrough = NOTHING_SENT;
        long matchAtLastTick;
        int stalledTicks;

        /// The latest check of the leadership that it has answered.
        long confirmed;

        Voter(Peer peer, FollowerState state) {
            this.peer = peer;
            node = peer.node();
            this.state = state;
        }
    }

    private final int group;
    private final RaftWorker worker;
    private final MemberLog log;
    private final LogTail tail;
    private final RaftNodeImpl node;
    private final RaftState state;
    private final LeaderState leaderState;
    private final RaftClock clock;
    private final ProgressTracker followers;
    private final int term;
    private final long firstIndex;

    private @Nullable RaftGroupMembersState members;
    private Voter[] voters = {};
    private List<RaftEndpoint> learners = List.of();
    private long[] sorted = {};

    private long lastAtLastTick;
    private boolean appendedLately;
    private long announcedCommit;
    private long checks;
    private long confirmedCheck;

    /// @param firstIndex the first entry of this term
    AppendPipeline(RaftMember member, MicroRaftAdapter consensus, ProgressTracker followers, long firstIndex) {
        this.followers = followers;
        this.firstIndex = firstIndex;
        group = member.group();
        worker = member.worker();
        log = member.log();
        tail = log.tail();
        node = consensus.node();
        clock = consensus.clock();
        state = node.state();
        leaderState = requireNonNull(state.leaderState());
        term = state.term();
    }

    /// Whether no change of members is open. Each configuration starts with no voter streaming.
    boolean isSteady() {
        if (!state.effectiveGroupMembers().equals(members)) {
            members = state.effectiveGroupMembers();
            voters = state.remoteVotingMembers().stream()
                    .map(peer -> new Voter((Peer) peer, leaderState.getFollowerState(peer)))
                    .toArray(Voter[]::new);
            learners = state.remoteMembers().stream()
                    .filter(peer -> !state.isVotingMember(peer))
                    .toList();
            sorted = new long[voters.length + 1];
        }
        return node.getStatus() == RaftNodeStatus.ACTIVE;
    }

    /// Appends an entry in the steady state.
    void append(byte[] entry) {
        long previous = last();
        state.log().appendEntry(ValueCodec.entry(previous + 1, term, entry));
        stream(previous, entry);
        for (Voter voter : voters) {
            if (voter.sentThrough <= previous) {
                node.sendAppendEntriesRequest(voter.peer);
            }
        }
    }

    /// Appends an entry without MicroRaft, unless that would refuse it or have something to send. Says whether it did.
    boolean appendToTail(byte[] entry) {
        long previous = last();
        if (!isSteady()
                || !learners.isEmpty()
                || previous - state.commitIndex() >= MicroRaftAdapter.MAX_ENTRIES_PER_MESSAGE / 2
                || entry.length > worker.tailBytes() - tail.sizeBytes()) {
            return false;
        }
        for (Voter voter : voters) {
            if (voter.sentThrough != previous && !voter.state.isRequestBackoffSet()) {
                return false;
            }
        }
        stream(previous, entry);
        tail.append(term, previous, committed(), entry);
        return true;
    }

    private void stream(long previous, byte[] entry) {
        AppendBatcher batches = worker.batches();
        batches.prepareEntry(group, term, previous, committed(), entry);
        for (Voter voter : voters) {
            if (voter.sentThrough == previous) {
                voter.sentThrough++;
                batches.addPrepared(voter.node);
            }
        }
    }

    long committed() {
        return Math.max(state.commitIndex(), tail.committed());
    }

    /// The last entry that every other member has acknowledged.
    long heldByAll() {
        long least = last();
        for (RaftEndpoint follower : state.remoteMembers()) {
            least = Math.min(least, leaderState.getFollowerState(follower).matchIndex());
        }
        return least;
    }

    /// Asks the streaming voters whether this member still leads. Returns the number of that check, or 0 if too few are
    /// streaming to make a majority.
    long checkLeadership() {
        int streaming = 0;
        for (Voter voter : isSteady() ? voters : new Voter[0]) {
            streaming += voter.sentThrough == last() ? 1 : 0;
        }
        if (streaming < sorted.length / 2) {
            return 0;
        }
        streamHeartbeat(++checks);
        return checks;
    }

    /// The latest check that a majority of one committed configuration has answered in this term.
    long confirmedCheck() {
        return confirmedCheck;
    }

    /// Takes one acknowledgement of this term from a batch. Returns false, having done nothing, if it is MicroRaft's.
    boolean onAcknowledged(int from, long index, long check) {
        Voter voter = streamingVoter(from);
        if (voter == null || index > voter.sentThrough) {
            return false;
        }
        voter.state.responseReceived(0, clock.millis());
        if (check > voter.confirmed && check <= checks) {
            voter.confirmed = check;
            for (int i = 0; i < voters.length; i++) {
                sorted[i] = voters[i].confirmed;
            }
            confirmedCheck = Math.max(confirmedCheck, reachedByMajority(checks));
        }
        if (index > voter.state.matchIndex()) {
            voter.state.matchIndex(index);
            voter.state.nextIndex(index + 1);
            if (index > committed()) {
                advanceCommit();
            }
        }
        return true;
    }

    /// Counts the durable part of this member's log towards a majority. Within one term of leading, no entry is
    /// replaced.
    void countOwnLog() {
        countOwnLogThrough(log.index().lastDurable(0));
    }

    void countOwnLogThrough(long index) {
        long durable = Math.max(index, leaderState.flushedLogIndex());
        leaderState.flushedLogIndex(durable);
        if (!isSteady()) {
            node.tryAdvanceCommitIndex();
        } else if (durable > committed()) {
            advanceCommit();
        }
    }

    /// Raft's rule: an entry of this term is committed once a majority has it, and so is everything before it.
    private void advanceCommit() {
        for (int i = 0; i < voters.length; i++) {
            sorted[i] = voters[i].state.matchIndex();
        }
        long index = reachedByMajority(leaderState.flushedLogIndex());
        if (index > state.commitIndex() && index >= firstIndex) {
            commit(index);
        }
    }

    private void commit(long index) {
        if (tail.count() > 0) {
            tail.commit(index);
        } else {
            state.commitIndex(index);
            node.applyLogEntries();
            for (RaftEndpoint learner : learners) {
                node.sendAppendEntriesRequest(learner);
            }
        }
    }

    /// The highest value that a majority has reached, given the other voters' values in `sorted`.
    private long reachedByMajority(long own) {
        sorted[voters.length] = own;
        Arrays.sort(sorted);
        return sorted[(sorted.length - 1) / 2];
    }

    void onAccepted(int from) {
        Voter voter = voter(from);
        if (voter != null) {
            voter.accepting = true;
        }
    }

    /// Stops streaming to the voter, and says whether it was streaming. The caller then has MicroRaft send to it.
    boolean handBack(int follower) {
        Voter voter = voter(follower);
        if (voter == null) {
            return false;
        }
        boolean wasStreaming = voter.sentThrough == last();
        voter.accepting = false;
        voter.sentThrough = NOTHING_SENT;
        voter.stalledTicks = 0;
        if (wasStreaming) {
            worker.count(RaftEvent.STREAMS_HANDED_BACK);
            voter.state.resetRequestBackoff();
        }
        return wasStreaming;
    }

    void tick() {
        boolean steady = isSteady();
        long last = last();
        for (Voter voter : voters) {
            long match = voter.state.matchIndex();
            boolean stalled = steady && voter.sentThrough == last && match < last && match == voter.matchAtLastTick;
            voter.matchAtLastTick = match;
            voter.stalledTicks = stalled ? voter.stalledTicks + 1 : 0;
            if (voter.stalledTicks >= STALL_TICKS) {
                onStalled(voter);
            }
        }
        appendedLately = last != lastAtLastTick;
        lastAtLastTick = last;
        // A commit is announced on its own only if no later entry has carried the news.
        if (!appendedLately && state.commitIndex() > announcedCommit) {
            announcedCommit = state.commitIndex();
            heartbeat();
        }
    }

    /// The voter may only be slow or far away, and then sending its entries again would add to its load. So it is
    /// sent a heartbeat, which it refuses if it has missed any.
    private void onStalled(Voter voter) {
        if (followers.answeredWithin(voter.peer, TimeoutTicks.SILENCE)) {
            voter.stalledTicks = 0;
            worker.batches().prepareHeartbeat(group, term, last(), state.commitIndex(), 0);
            worker.batches().addPrepared(voter.peer.node());
        } else if (handBack(voter.peer.node())) {
            node.sendAppendEntriesRequest(voter.peer);
        }
    }

    void heartbeat() {
        // An entry counts as a heartbeat.
        if (isSteady() && !appendedLately) {
            streamHeartbeat(0);
        }
        for (RaftEndpoint follower : state.remoteMembers()) {
            if (streamingVoter(Peer.nodeOf(follower)) == null) {
                node.sendAppendEntriesRequest(follower);
            }
        }
    }

    private void streamHeartbeat(long check) {
        long last = last();
        worker.batches().prepareHeartbeat(group, term, last, committed(), check);
        for (Voter voter : voters) {
            if (voter.sentThrough == last) {
                worker.batches().addPrepared(voter.peer.node());
            }
        }
    }

    /// Whether MicroRaft's request to the follower is to be dropped, because all that it could carry is on its way.
    /// MicroRaft then awaits no answer to it.
    boolean supersedesRequestTo(Peer follower) {
        Voter voter = streamingVoter(follower.node());
        if (voter != null) {
            voter.state.resetRequestBackoff();
        }
        return voter != null;
    }

    /// What to send in place of MicroRaft's request, which it limits only by its entries. A follower that has gone
    /// silent is sent none.
    RaftMessage limit(Peer to, AppendEntriesRequest request) {
        List<LogEntry> entries = request.getLogEntries();
        int end = 0;
        if (followers.answeredWithin(to, TimeoutTicks.SILENCE)) {
            for (long bytes = 0; end < entries.size() && bytes < worker.fullMessageBytes(); end++) {
                bytes += ValueCodec.size(entries.get(end));
            }
        }
        if (end > 0 && request.getPreviousLogIndex() + end >= state.commitIndex()) {
            followers.sentAllCommitted(to.node(), state.commitIndex());
        }
        Voter voter = voter(to.node());
        if (voter != null && voter.accepting) {
            voter.sentThrough = request.getPreviousLogIndex() + end;
        }
        return TransportGuards.outbound(
                node, to, end == entries.size() ? request : RaftMessageCodec.slice(request, 0, end));
    }

    private @Nullable Voter streamingVoter(int follower) {
        Voter voter = voter(follower);
        return voter != null && voter.sentThrough == last() ? voter : null;
    }

    /// Null for a node that is no voter, and for every node while a change of members is open.
    private @Nullable Voter voter(int follower) {
        if (isSteady()) {
            for (Voter voter : voters) {
                if (voter.node == follower) {
                    return voter;
                }
            }
        }
        return null;
    }

    private long last() {
        return log.last();
    }
}
