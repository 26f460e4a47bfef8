package io.landfall.replication.member;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/// Where in the shared log each of a row of entries is. They are added at the end, and dropped from either end.
///
/// A busy node tracks millions of entries for most of a minute, and the collector's pauses grow with the references
/// that it must follow. So an entry refers to its [LogBlock] only until that is durable, and is two numbers from then
/// on.
final class EntryLocations {
    private static final int CHUNK_ENTRIES = 256;

    /// Each entry has its block's position, and then its offset and size. A chunk is never copied, and so grows old.
    private final List<long[]> chunks = new ArrayList<>();

    /// The block of each of the last entries, whose positions are not yet in the chunks. They become durable in order.
    private final Deque<LogBlock> unsettled = new ArrayDeque<>();

    /// How many places at the start of the first chunk are no longer used.
    private int skipped;

    private int count;

    int count() {
        return count;
    }

    /// How many of the first entries are durable.
    int durableCount() {
        while (!unsettled.isEmpty() && unsettled.getFirst().isDurable()) {
            int entry = count - unsettled.size();
            chunkOf(entry)[indexOf(entry)] = unsettled.removeFirst().position();
        }
        return count - unsettled.size();
    }

    void add(LogBlock block, int offset, int size) {
        int entry = durableCount() + unsettled.size();
        if ((skipped + entry) / CHUNK_ENTRIES == chunks.size()) {
            chunks.add(new long[2 * CHUNK_ENTRIES]);
        }
        long[] chunk = chunkOf(entry);
        chunk[indexOf(entry) + 1] = (long) offset << Integer.SIZE | size;
        if (unsettled.isEmpty() && block.isDurable()) {
            chunk[indexOf(entry)] = block.position();
        } else {
            unsettled.addLast(block);
        }
        count++;
    }

    /// The position of the entry's block, or [LogBlock#NOT_YET].
    long position(int entry) {
        return entry < durableCount() ? chunkOf(entry)[indexOf(entry)] : LogBlock.NOT_YET;
    }

    LogIndex.Location location(int entry) {
        long offsetAndSize = chunkOf(entry)[indexOf(entry) + 1];
        return new LogIndex.Location(position(entry), (int) (offsetAndSize >>> Integer.SIZE), (int) offsetAndSize);
    }

    void dropFirst(int entries) {
        count -= entries;
        while (unsettled.size() > count) {
            unsettled.removeFirst();
        }
        skipped += entries;
        chunks.subList(0, skipped / CHUNK_ENTRIES).clear();
        skipped %= CHUNK_ENTRIES;
    }

    void keepFirst(int entries) {
        for (int dropped = Math.min(count - entries, unsettled.size()); dropped > 0; dropped--) {
            unsettled.removeLast();
        }
        count = entries;
        chunks.subList(Math.ceilDiv(skipped + count, CHUNK_ENTRIES), chunks.size())
                .clear();
    }

    private long[] chunkOf(int entry) {
        return chunks.get((skipped + entry) / CHUNK_ENTRIES);
    }

    private int indexOf(int entry) {
        return 2 * ((skipped + entry) % CHUNK_ENTRIES);
    }
}
