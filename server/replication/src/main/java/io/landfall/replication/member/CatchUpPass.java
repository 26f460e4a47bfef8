package io.landfall.replication.member;

import static java.util.Comparator.comparingLong;

import io.microraft.model.log.LogEntry;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Reads back what one node lacks of all the groups that one loop leads, in one pass over the shared log.
///
/// A block holds an entry or two of many groups, and can only be read whole. So each step takes the oldest entries that
/// any group wants, and reads each of their blocks once. Groups that begin at different places thus meet, and go on
/// together. The [CatchUpThrottle] paces the steps. See `journal/catch-up.md`.
final class CatchUpPass {
    /// In full messages: the most that a step takes, and the most that may be on its way before steps keep a tick
    /// apart.
    private static final int STEP_MESSAGES = 8;

    private static final int MOST_MESSAGES_ON_THEIR_WAY = 64;

    /// Each leader finds out within this time that the node is back. Groups that can wait do, and so begin together.
    private static final int GATHERING_TICKS = 2 * TimeoutTicks.HEARTBEAT;

    /// One group's follower.
    interface Reader {
        /// The entries that it could be sent now, or null if there are none.
        @Nullable
        Slice wanted();

        /// Whether its group commits well enough without it.
        boolean canWait();

        /// @param entries null if a block could not be read
        void read(Slice slice, @Nullable List<LogEntry> entries);
    }

    /// The entries of one message. It grows while a step is planned.
    static final class Slice {
        private final Reader reader;
        private final LogIndex index;
        private final long after;
        private final long limit;
        private final List<CompletableFuture<LogEntry>> entries = new ArrayList<>();
        private LogIndex.Location next;
        private long bytes;

        /// @param limit the last entry that it may take, which is later than `after`
        Slice(Reader reader, LogIndex index, long after, long limit) {
            this.reader = reader;
            this.index = index;
            this.after = after;
            this.limit = limit;
            next = index.locate(after + 1);
        }

        long after() {
            return after;
        }

        long last() {
            return after + entries.size();
        }

        long bytes() {
            return bytes;
        }

        /// Takes the next entry from its block, and says whether it could take another.
        private boolean take(CompletableFuture<byte[]> block) {
            LogIndex.Location at = next;
            long entry = last() + 1;
            entries.add(block.thenApply(
                    read -> ValueCodec.readEntry(Unpooled.wrappedBuffer(read, at.offset(), at.size()), entry)));
            bytes += at.size();
            if (entry < limit) {
                next = index.locate(entry + 1);
            }
            return entry < limit && next.block() != LogBlock.NOT_YET;
        }
    }

    private final RaftWorker worker;
    private final int node;
    private final Set<Reader> waiting = new LinkedHashSet<>();
    private boolean isDue;
    private int slicesBeingRead;
    private long bytesOnTheirWay;
    private long steppedAt = -1;
    private long askedAt = Integer.MIN_VALUE;
    private long gatheredAt;
    private long groupsLed;

    CatchUpPass(RaftWorker worker, int node) {
        this.worker = worker;
        this.node = node;
    }

    /// Call at each tick while the reader wants entries, and whenever it has had an answer.
    void ask(Reader reader) {
        if (worker.now() - askedAt > TimeoutTicks.RESEND) {
            gatheredAt = worker.now() + GATHERING_TICKS;
            groupsLed = worker.members().stream().filter(RaftMember::leads).count();
        }
        askedAt = worker.now();
        waiting.add(reader);
        gatheredAt = waiting.size() >= groupsLed ? Math.min(gatheredAt, worker.now()) : gatheredAt;
        stepSoon();
    }

    /// Counts bytes that have been sent, or with a negative number, those that have been acknowledged or given up.
    void addOnTheirWay(long bytes) {
        bytesOnTheirWay += bytes;
    }

    /// After the turn, so that all the groups which a tick or a frame of answers makes ready share the step.
    private void stepSoon() {
        if (!isDue && slicesBeingRead == 0 && !waiting.isEmpty()) {
            isDue = true;
            worker.loop().afterTurn(this::step);
        }
    }

    private void step() {
        isDue = false;
        int messages = worker.now() == steppedAt ? STEP_MESSAGES : MOST_MESSAGES_ON_THEIR_WAY;
        if (bytesOnTheirWay >= (long) messages * worker.fullMessageBytes()) {
            return;
        }
        CatchUpThrottle throttle = worker.catchUpThrottle();
        long mostBytes = (long) STEP_MESSAGES * worker.fullMessageBytes();
        List<Slice> urgent = wanted(false);
        if (!urgent.isEmpty()) {
            read(urgent, mostBytes);
            throttle.sentAtOnce(node);
        }
        long allowed = throttle.allowance(node, worker.tickNanos(), mostBytes);
        List<Slice> patient = allowed > 0 && worker.now() >= gatheredAt ? wanted(true) : List.of();
        if (!patient.isEmpty()) {
            throttle.sent(node, read(patient, allowed), worker.tickNanos());
        }
    }

    private List<Slice> wanted(boolean canWait) {
        List<Slice> slices = new ArrayList<>();
        for (Reader reader : List.copyOf(waiting)) {
            if (reader.canWait() == canWait) {
                Slice slice = reader.wanted();
                if (slice == null || slice.next.block() == LogBlock.NOT_YET) {
                    waiting.remove(reader);
                } else {
                    slices.add(slice);
                }
            }
        }
        return slices;
    }

    /// Reads about that many bytes of entries, oldest first, and returns how many. It never stops within a block.
    private long read(List<Slice> slices, long mostBytes) {
        steppedAt = worker.now();
        Queue<Slice> byPosition = new PriorityQueue<>(comparingLong(slice -> slice.next.block()));
        byPosition.addAll(slices);
        Map<Long, CompletableFuture<byte[]>> blocks = new HashMap<>();
        long bytes = 0;
        for (Slice slice; (slice = byPosition.poll()) != null; ) {
            if (bytes >= mostBytes && !blocks.containsKey(slice.next.block())) {
                break;
            }
            bytes += slice.next.size();
            if (slice.take(blocks.computeIfAbsent(slice.next.block(), worker::readLog))
                    && slice.bytes < worker.fullMessageBytes()) {
                byPosition.add(slice);
            }
        }
        deliver(slices.stream().filter(slice -> !slice.entries.isEmpty()).toList());
        return bytes;
    }

    /// All in one turn, so that they share their frames, and the follower's sync.
    private void deliver(List<Slice> slices) {
        slices.forEach(slice -> waiting.remove(slice.reader));
        slicesBeingRead += slices.size();
        var all = CompletableFuture.allOf(
                slices.stream().flatMap(slice -> slice.entries.stream()).toArray(CompletableFuture[]::new));
        worker.await(all.handle((_, error) -> error == null), _ -> {
            slicesBeingRead -= slices.size();
            for (Slice slice : slices) {
                boolean isReadable = slice.entries.stream().noneMatch(CompletableFuture::isCompletedExceptionally);
                slice.reader.read(
                        slice,
                        isReadable
                                ? slice.entries.stream()
                                        .map(CompletableFuture::resultNow)
                                        .toList()
                                : null);
            }
            stepSoon();
        });
    }
}
