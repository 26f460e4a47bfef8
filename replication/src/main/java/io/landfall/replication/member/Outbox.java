package io.landfall.replication.member;

import io.landfall.raft.TransportGuards;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.RaftMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Trims what MicroRaft would send a leader's followers: it counts entries, not bytes, and it tells every follower
/// of every commit, which would double the messages.
final class Outbox {
    private static final int MAX_BYTES = 1 << 20;
    /// A commit is announced if no entry has carried the news within this part of a heartbeat.
    private static final int NOTICES_PER_HEARTBEAT = 12;

    private final Host host;
    private final Consensus consensus;
    private final RaftNodeImpl node;
    private final Followers followers;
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

    /// What to send in place of the request, if anything.
    @Nullable
    RaftMessage shape(Peer to, AppendEntriesRequest append) {
        List<LogEntry> entries = append.getLogEntries();
        if (entries.isEmpty()) {
            boolean onlyNews = append.getFlowControlSequenceNumber() == 0 && !beating;
            if (onlyNews) {
                scheduleNotice();
            }
            return onlyNews ? null : append;
        }
        int count = followers.answeredWithin(to, Ticks.SILENCE) ? fitting(entries) : 0;
        return TransportGuards.outbound(
                node, to, count == entries.size() ? append : Codec.withEntries(append, entries.subList(0, count)));
    }

    private static int fitting(List<LogEntry> entries) {
        int count = 0;
        for (long bytes = 0; count < entries.size() && bytes < MAX_BYTES; count++) {
            bytes += Wire.payload(entries.get(count)).length;
        }
        return count;
    }

    private void scheduleNotice() {
        if (noticeScheduled) {
            return;
        }
        noticeScheduled = true;
        long last = node.state().log().lastLogOrSnapshotIndex();
        host.loop().schedule(host.heartbeatNanos() / NOTICES_PER_HEARTBEAT, () -> consensus.run(() -> notice(last)));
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
