package io.landfall.replication.member;

import io.landfall.raft.TransportGuards;
import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.FollowerState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.RaftMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Trims what MicroRaft would send a leader's followers: it counts entries, not bytes, and it tells every follower
/// of every commit, which would double the messages. It also lets a leader have several requests in flight to one
/// follower: see [#sendAhead].
final class Outbox {
    private static final int MAX_BYTES = 1 << 20;
    /// Nothing is sent ahead to a follower that has yet to acknowledge more than this.
    private static final int WINDOW_ENTRIES = 64;

    private static final int WINDOW_BYTES = 4 * MAX_BYTES;
    /// A commit is announced if no entry has carried the news within this part of a heartbeat.
    private static final int NOTICES_PER_HEARTBEAT = 12;
    /// With a long beat the next entry takes longer too.
    private static final int BEATS_PER_NOTICE = 12;

    private final Host host;
    private final Consensus consensus;
    private final RaftNodeImpl node;
    private final Followers followers;
    /// Where the latest request to each follower ended, unless it has refused one since.
    private final Map<Peer, Long> sentThrough = new HashMap<>();

    private boolean sendingAhead;
    private boolean beating;
    private boolean noticeScheduled;

    Outbox(Host host, Consensus consensus, Followers followers) {
        this.host = host;
        this.consensus = consensus;
        this.followers = followers;
        node = consensus.node();
    }

    void heartbeat() {
        beating = true;
        node.broadcastAppendEntriesRequest();
        beating = false;
    }

    /// Sends the newest entries to the voters that are in step, without waiting for their answers to earlier ones.
    ///
    /// MicroRaft makes the request, and [#shape] cuts off what is already on its way. MicroRaft then awaits this
    /// request alone. If it is refused or never answered, MicroRaft sends all that is unacknowledged, as usual.
    void sendAhead() {
        sendingAhead = true;
        for (RaftEndpoint voter : node.state().remoteVotingMembers()) {
            FollowerState follower = followers.get((Peer) voter);
            if (follower != null && follower.matchIndex() > 0 && isInStep((Peer) voter, follower.nextIndex() - 1)) {
                follower.resetRequestBackoff();
                node.sendAppendEntriesRequest(voter);
            }
        }
        sendingAhead = false;
    }

    void refusedBy(Peer follower) {
        sentThrough.remove(follower);
    }

    private boolean isInStep(Peer follower, long held) {
        RaftLog log = node.state().log();
        long last = log.lastLogOrSnapshotIndex();
        long sent = sentThrough.getOrDefault(follower, -1L);
        boolean onHeap = held >= log.snapshotIndex() || log.containsLogEntry(held);
        if (sent < held || sent >= last || last - held > WINDOW_ENTRIES || !onHeap) {
            return false;
        }
        long bytes = 0;
        for (long index = held + 1; index <= sent; index++) {
            bytes += Wire.payload(log.getLogEntry(index)).length;
        }
        return bytes < WINDOW_BYTES && followers.answeredWithin(follower, Ticks.SILENCE);
    }

    /// What to send in place of the request, if anything.
    @Nullable
    RaftMessage shape(Peer to, AppendEntriesRequest append) {
        List<LogEntry> entries = append.getLogEntries();
        long previous = append.getPreviousLogIndex();
        if (entries.isEmpty()) {
            boolean onlyNews = append.getFlowControlSequenceNumber() == 0 && !beating;
            if (onlyNews) {
                scheduleNotice();
                return null;
            }
            sentThrough.put(to, previous);
            return append;
        }
        int from = sendingAhead ? (int) (sentThrough.getOrDefault(to, previous) - previous) : 0;
        int end = followers.answeredWithin(to, Ticks.SILENCE) ? endOfFitting(entries, from) : from;
        sentThrough.put(to, previous + end);
        return TransportGuards.outbound(
                node, to, end - from == entries.size() ? append : Codec.slice(append, from, end));
    }

    private static int endOfFitting(List<LogEntry> entries, int from) {
        int end = from;
        for (long bytes = 0; end < entries.size() && bytes < MAX_BYTES; end++) {
            bytes += Wire.payload(entries.get(end)).length;
        }
        return end;
    }

    private void scheduleNotice() {
        if (noticeScheduled) {
            return;
        }
        noticeScheduled = true;
        long last = node.state().log().lastLogOrSnapshotIndex();
        long delay = Math.max(
                host.heartbeatNanos() / NOTICES_PER_HEARTBEAT,
                BEATS_PER_NOTICE * host.loop().beatNanos());
        host.loop().schedule(delay, () -> consensus.run(() -> notice(last)));
    }

    private void notice(long lastWhenScheduled) {
        noticeScheduled = false;
        Leader leader = consensus.leader();
        if (leader == null || !equals(leader.outbox())) {
            return;
        }
        if (node.state().log().lastLogOrSnapshotIndex() == lastWhenScheduled) {
            heartbeat();
        } else {
            scheduleNotice();
        }
    }
}
