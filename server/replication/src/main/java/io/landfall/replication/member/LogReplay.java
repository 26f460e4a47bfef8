package io.landfall.replication.member;

import io.landfall.replication.log.SharedLog;
import io.landfall.replication.loop.Halt;
import io.microraft.model.log.LogEntry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/// Reads the shared log at start, and sorts its records by group.
public final class LogReplay implements SharedLog.BlockReader {
    static final int HEAP_PER_ENTRY = 64;
    private static final int HEAP_PER_INDEXED_ENTRY = 16;
    private static final int WEIGHINGS_PER_LIMIT = 8;

    private final Map<Integer, Found> groups = new TreeMap<>();
    private final long mostHeapBytes;
    private long unweighedBytes;
    private boolean isShortOfHeap;
    private NodeIncarnation.Saved lastRun = NodeIncarnation.Saved.NOTHING;

    public LogReplay() {
        this(Long.MAX_VALUE);
    }

    /// @param mostHeapBytes past about this, committed entries are left to a [LongReplay]. The node stops if the rest
    /// take more
    public LogReplay(long mostHeapBytes) {
        this.mostHeapBytes = mostHeapBytes;
    }

    /// One group's records. The log is trimmed wherever a file ends, so they can begin with any kind.
    static final class Found {
        final LogIndex index = new LogIndex();
        /// The entries after the base, or only the last of them if the heap is short.
        final Deque<LogEntry> entries = new ArrayDeque<>();

        @Nullable
        HardState hardState;

        @Nullable
        SnapshotMetadata base;

        long committed;
        private long basePosition;
        /// Whether the index knows the real term and members at its origin.
        private boolean anchored;

        /// Whether nothing between the base and the last entry is missing.
        boolean isWhole() {
            return base != null && anchored && index.covers(base.index());
        }

        private long checkpointPosition() {
            return Math.min(basePosition, index.positionAfter(baseIndex()));
        }

        private long baseIndex() {
            return base == null ? 0 : base.index();
        }

        private long heapBytes() {
            return HEAP_PER_INDEXED_ENTRY * (index.last() - index.origin()) + LogReplay.heapBytes(entries);
        }

        /// The last one stays, and shows where those end that must be read again.
        private void dropCommitted() {
            while (entries.size() > 1 && entries.getFirst().getIndex() <= committed) {
                entries.removeFirst();
            }
        }

        private void entry(LogEntry entry, LogBlock block, int offset, int size) {
            long previous = entry.getIndex() - 1;
            if (!anchored && base != null && previous == base.index()) {
                // A checkpoint wrote the entries after the base again.
                index.reset(base);
                anchored = true;
            } else if (!index.covers(previous)) {
                index.reset(new SnapshotMetadata(previous, 0, Configuration.founding(List.of())));
                entries.clear();
                anchored = false;
            }
            while (!entries.isEmpty() && entries.getLast().getIndex() > previous) {
                entries.removeLast();
            }
            entries.addLast(entry);
            index.add(entry, block, offset, size);
        }

        private void base(SnapshotMetadata point, boolean reset, long position) {
            base = point;
            basePosition = position;
            committed = reset ? point.index() : Math.max(committed, point.index());
            if (reset || point.index() > index.last() || (!anchored && index.last() == 0)) {
                index.reset(point);
                entries.clear();
                anchored = true;
            } else if (!anchored && index.covers(point.index())) {
                index.moveOrigin(point);
                anchored = true;
            }
            while (!entries.isEmpty() && entries.getFirst().getIndex() <= point.index()) {
                entries.removeFirst();
            }
        }
    }

    @Override
    public void read(long position, ByteBuf in) {
        weighNowAndThen(in.readableBytes());
        LogBlock block = LogBlock.durableAt(position);
        int start = in.readerIndex();
        while (in.isReadable()) {
            RecordKind kind = RecordKind.read(in);
            int group = ValueCodec.readInt(in);
            if (kind == RecordKind.RUN || kind == RecordKind.RUNS) {
                lastRun = NodeIncarnation.Saved.read(kind, in);
                continue;
            }
            if (kind == RecordKind.LEASE) {
                in.skipBytes(Long.BYTES);
                continue;
            }
            Found found = groups.computeIfAbsent(group, _ -> new Found());
            switch (kind) {
                case ENTRY -> {
                    long index = ValueCodec.readLong(in);
                    found.committed = Math.max(found.committed, index - ValueCodec.readLong(in));
                    int at = in.readerIndex();
                    found.entry(ValueCodec.readEntry(in, index), block, at - start, in.readerIndex() - at);
                }
                case HARD_STATE -> found.hardState = HardState.read(in);
                case BASE, RESET -> found.base(ValueCodec.readPoint(in), kind == RecordKind.RESET, position);
                case RUN, RUNS, LEASE -> {}
            }
        }
    }

    private void weighNowAndThen(int blockBytes) {
        unweighedBytes += blockBytes;
        if (unweighedBytes > mostHeapBytes / WEIGHINGS_PER_LIMIT) {
            unweighedBytes = 0;
            isShortOfHeap |= isTooHeavy();
            if (!isShortOfHeap) {
                return;
            }
            groups.values().forEach(Found::dropCommitted);
            if (isTooHeavy()) {
                throw Halt.because(
                        "its heap is too small for the log that it wrote. Start it with a larger one."
                                + " Or, if `landfall status` shows every group serving, with an empty data folder",
                        null);
            }
        }
    }

    static long heapBytes(Collection<LogEntry> entries) {
        return entries.stream()
                .mapToLong(entry -> HEAP_PER_ENTRY + ValueCodec.payload(entry).length)
                .sum();
    }

    private boolean isTooHeavy() {
        return groups.values().stream().mapToLong(Found::heapBytes).sum() > mostHeapBytes;
    }

    /// Whether there are entries that a start will discard, because what came before them is missing.
    public boolean hasStrandedEntries() {
        return groups.values().stream().anyMatch(found -> !found.entries.isEmpty() && !found.isWhole());
    }

    /// Where the last complete checkpoint began, roughly. It may have written its bases long after that.
    public long checkpointPosition() {
        return groups.values().stream()
                .filter(Found::isWhole)
                .mapToLong(Found::checkpointPosition)
                .min()
                .orElse(0);
    }

    public interface EntryVisitor {
        void visit(long index, int term, byte[] payload);
    }

    /// Visits the group's entries after its base, committed or not. Those that were left out are read again.
    public void forEachEntry(int group, LongFunction<byte[]> blockAt, EntryVisitor visitor) {
        Found found = groups.getOrDefault(group, new Found());
        long firstHeld = found.entries.isEmpty() ? 0 : found.entries.getFirst().getIndex();
        for (long index = Math.max(found.index.origin(), found.baseIndex()) + 1; index < firstHeld; index++) {
            LogIndex.Location at = found.index.locate(index);
            ByteBuf bytes = Unpooled.wrappedBuffer(blockAt.apply(at.block()), at.offset(), at.size());
            LogEntry entry = ValueCodec.readEntry(bytes, index);
            visitor.visit(index, entry.getTerm(), ValueCodec.payload(entry));
        }
        forEachEntry(group, visitor);
    }

    /// The same, for a replay that has left none out.
    public void forEachEntry(int group, EntryVisitor visitor) {
        groups.getOrDefault(group, new Found())
                .entries
                .forEach(entry -> visitor.visit(entry.getIndex(), entry.getTerm(), ValueCodec.payload(entry)));
    }

    /// Where the group's log ends, or 0.
    public long lastIndex(int group) {
        return groups.getOrDefault(group, new Found()).index.last();
    }

    /// Whether the group's member has found that it lost entries, and has not got them back.
    public boolean hasLostData(int group) {
        Found found = groups.getOrDefault(group, new Found());
        HardState state = found.hardState;
        return state != null && state.lostData() && found.index.end().isBelow(state.floor());
    }

    /// The voters that the group began with, if this node has held it.
    public Optional<List<Integer>> founders(int group) {
        return Optional.ofNullable(groups.getOrDefault(group, new Found()).hardState)
                .map(HardState::founders);
    }

    public List<Integer> groupIds() {
        return List.copyOf(groups.keySet());
    }

    public NodeIncarnation.Saved lastRun() {
        return lastRun;
    }

    Map<Integer, Found> groups() {
        return groups;
    }
}
