package io.landfall.replication.member;

import static java.util.Objects.requireNonNull;

import io.landfall.replication.net.Network;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/// Serves the followers that need entries which have left the leader's heap.
///
/// MicroRaft would send such a follower a snapshot. Instead it gets ordinary Raft messages, whose entries are read
/// back from the shared log. Only if those are trimmed is it offered a copy of the state.
///
/// A far follower may need more entries in a round trip than one message holds. So while it acknowledges what it is
/// sent, ever more messages may be on their way to it, a tick apart.
final class LogCatchUp {
    /// A follower that loses ground by this many times the kept log stops pinning it, or it would fill the disk.
    private static final int MAX_GROUND_LOST = 4;

    private static final int MAX_WINDOW = 8;

    /// One follower's catching up. It pins the shared log, and holds one of the loop's few slots until it is level.
    private static final class Feed {
        final Peer follower;
        final long firstLagBytes;
        /// The last entry of each message that is not yet acknowledged, oldest first.
        final Deque<Long> unacknowledged = new ArrayDeque<>();

        boolean hasSlot;
        boolean reading;
        boolean ended;
        /// Whether its last message reached the commit index. A far follower's feed goes on like that for good.
        boolean level;

        long sentAt;
        /// Since when the oldest message has been awaited.
        long awaitedAt;

        Feed(Peer follower, long firstLagBytes) {
            this.follower = follower;
            this.firstLagBytes = firstLagBytes;
        }
    }

    private final RaftMember member;
    private final RaftWorker worker;
    private final RaftState state;
    private final LogIndex index;
    private final ProgressTracker followers;
    private final Map<Integer, Feed> feeds = new TreeMap<>();
    /// How many messages may be on their way to each follower, if more than one.
    private final Map<Integer, Integer> windows = new TreeMap<>();

    private long unreadableThrough;

    LogCatchUp(RaftMember member, RaftState state, ProgressTracker followers) {
        this.member = member;
        this.state = state;
        this.followers = followers;
        worker = member.worker();
        index = member.log().index();
    }

    /// MicroRaft calls this in place of each message to the follower, so at least every other heartbeat.
    void behind(Peer follower) {
        long held = heldBy(follower);
        long oldest = oldest();
        // This keeps the follower loyal, and its answer says whether it is alive and where it really is.
        send(follower, Network.Channel.RAFT, Math.max(held, oldest), List.of());
        if (!followers.answeredWithin(follower, TimeoutTicks.SILENCE)) {
            return;
        }
        if (held < oldest) {
            member.send(follower.node(), new ControlMessage.CopyOffer(state.term(), index.pointAt(oldest)));
        } else {
            advance(feeds.computeIfAbsent(follower.node(), _ -> new Feed(follower, lagBytes(follower))));
        }
    }

    /// Call before MicroRaft sees the acknowledgement, so that it asks for the next entries at once.
    void acknowledged(AppendEntriesSuccessResponse ack) {
        Feed feed = feeds.isEmpty() ? null : feeds.get(Peer.nodeOf(ack.getSender()));
        FollowerState follower = feed == null ? null : followers.get(feed.follower);
        if (feed != null && follower != null && feed.unacknowledged.removeIf(end -> end <= ack.getLastLogIndex())) {
            feed.awaitedAt = worker.now();
            windows.put(feed.follower.node(), Math.min(window(feed) + 1, MAX_WINDOW));
            follower.resetRequestBackoff();
        }
    }

    void tick() {
        if (feeds.isEmpty()) {
            return;
        }
        for (Feed feed : List.copyOf(feeds.values())) {
            if (isNeeded(feed)) {
                advance(feed);
            } else {
                end(feed);
            }
        }
    }

    /// The position from which the shared log must be kept.
    long pin() {
        return feeds.values().stream()
                .filter(this::isNeeded)
                .filter(feed -> lagBytes(feed.follower) - feed.firstLagBytes
                        < MAX_GROUND_LOST * worker.settings().keptLogBytes())
                .mapToLong(feed -> index.positionAfter(heldBy(feed.follower)))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    void close() {
        List.copyOf(feeds.values()).forEach(this::end);
    }

    private boolean isNeeded(Feed feed) {
        if (!followers.answeredWithin(feed.follower, TimeoutTicks.QUORUM_TIMEOUT)) {
            return false;
        }
        long held = heldBy(feed.follower);
        boolean onHeap = held >= state.log().snapshotIndex() || state.log().containsLogEntry(Math.max(1, held));
        return !onHeap && held >= oldest();
    }

    private void end(Feed feed) {
        feeds.remove(feed.follower.node());
        feed.ended = true;
        releaseSlot(feed);
    }

    private void releaseSlot(Feed feed) {
        if (feed.hasSlot) {
            feed.hasSlot = false;
            worker.feedSlots(feed.follower.node()).release();
        }
    }

    private void advance(Feed feed) {
        if (feed.reading) {
            return;
        }
        if (!feed.unacknowledged.isEmpty() && worker.now() - feed.awaitedAt >= TimeoutTicks.RESEND) {
            feed.unacknowledged.clear();
            feed.level = false;
            windows.remove(feed.follower.node());
        }
        if (!feed.level && !feed.hasSlot) {
            if (!worker.feedSlots(feed.follower.node()).take()) {
                return;
            }
            feed.hasSlot = true;
            worker.count(RaftEvent.CATCH_UPS_BY_LOG);
        }
        if (feed.unacknowledged.isEmpty()) {
            read(feed, heldBy(feed.follower));
        } else if (feed.unacknowledged.size() < window(feed) && worker.now() > feed.sentAt) {
            read(feed, Math.max(heldBy(feed.follower), feed.unacknowledged.getLast()));
        }
    }

    private int window(Feed feed) {
        return windows.getOrDefault(feed.follower.node(), 1);
    }

    private void read(Feed feed, long held) {
        List<CompletableFuture<LogEntry>> reads = new ArrayList<>();
        long limit = Math.min(state.commitIndex(), held + MicroRaftAdapter.MAX_ENTRIES_PER_MESSAGE);
        CompletableFuture<byte[]> block = null;
        long blockPosition = -1;
        long bytes = 0;
        for (long next = held + 1; next <= limit && bytes < worker.fullMessageBytes(); next++) {
            LogIndex.Location at = index.locate(next);
            if (at.block() == LogBlock.NOT_YET) {
                break;
            }
            if (block == null || at.block() != blockPosition) {
                blockPosition = at.block();
                block = worker.readLog(blockPosition);
            }
            long entry = next;
            reads.add(block.thenApply(
                    read -> ValueCodec.readEntry(Unpooled.wrappedBuffer(read, at.offset(), at.size()), entry)));
            bytes += at.size();
        }
        if (!reads.isEmpty()) {
            feed.reading = true;
            feed.level = held + reads.size() == state.commitIndex();
            var all = CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new));
            worker.catchUpThrottle()
                    .whenFree(
                            feed.follower.node(),
                            bytes,
                            canWait(),
                            () -> worker.await(
                                    all.handle((_, error) -> error == null),
                                    readable -> finishReading(feed, held, reads, readable)));
        }
    }

    /// Whether the group commits without the one who is behind, and has a voter to spare even so.
    private boolean canWait() {
        return followers.committedInLastBeat() > 0
                && followers.haveSpareVoter(member.log().latestMembers());
    }

    private void finishReading(Feed feed, long held, List<CompletableFuture<LogEntry>> reads, boolean readable) {
        feed.reading = false;
        if (feed.ended) {
            return;
        }
        if (!readable) {
            worker.count(RaftEvent.UNREADABLE_BLOCKS);
            unreadableThrough = Math.max(unreadableThrough, held + reads.size());
        } else if (index.covers(held)) {
            feed.sentAt = worker.now();
            if (feed.unacknowledged.isEmpty()) {
                feed.awaitedAt = worker.now();
            }
            feed.unacknowledged.add(held + reads.size());
            if (feed.level) {
                followers.sentAllCommitted(feed.follower.node(), held + reads.size());
                releaseSlot(feed);
            }
            send(
                    feed.follower,
                    Network.Channel.CATCH_UP,
                    held,
                    reads.stream().map(CompletableFuture::resultNow).toList());
        }
    }

    /// The first entry after which all can still be read.
    private long oldest() {
        return Math.max(unreadableThrough, index.lastBelow(worker.sharedLog().start()));
    }

    private long lagBytes(Peer follower) {
        return Math.max(0, worker.sharedLog().end() - index.positionAfter(heldBy(follower)));
    }

    private long heldBy(Peer follower) {
        return requireNonNull(followers.get(follower)).nextIndex() - 1;
    }

    private void send(Peer to, Network.Channel channel, long previous, List<LogEntry> entries) {
        member.send(
                to.node(),
                channel,
                RaftMessageCodec.MODELS
                        .createAppendEntriesRequestBuilder()
                        .setGroupId(member.group())
                        .setSender(state.localEndpoint())
                        .setTerm(state.term())
                        .setPreviousLogIndex(previous)
                        .setPreviousLogTerm(index.termAt(previous))
                        .setCommitIndex(state.commitIndex())
                        .setLogEntries(entries)
                        .build());
    }
}
