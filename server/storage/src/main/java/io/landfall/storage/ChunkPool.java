package io.landfall.storage;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/// The memory of the [WriteBuffer]s, in equal pieces. It lies outside the heap, where the collector would copy rows
/// that wait for seconds. It is taken from the system as it is first needed, and kept.
final class ChunkPool implements AutoCloseable {
    /// Every group that has written since the last flush holds one at least.
    static final int CHUNK_BYTES = 8 << 10;

    private static final int CHUNKS_AT_ONCE = 256;

    private final Arena arena = Arena.ofShared();
    private final Deque<MemorySegment> free = new ArrayDeque<>();
    private long unallocated;

    ChunkPool(long bytes) {
        unallocated = bytes / CHUNK_BYTES;
    }

    /// Adds that many to the list, or none if it has too few. Says which.
    synchronized boolean take(int chunks, List<MemorySegment> into) {
        if (chunks > free.size() + unallocated) {
            return false;
        }
        for (int i = 0; i < chunks; i++) {
            if (free.isEmpty()) {
                allocate((int) Math.min(unallocated, CHUNKS_AT_ONCE));
            }
            into.add(free.pop());
        }
        return true;
    }

    private void allocate(int chunks) {
        MemorySegment all = arena.allocate((long) chunks * CHUNK_BYTES);
        for (long i = 0; i < chunks; i++) {
            free.add(all.asSlice(i * CHUNK_BYTES, CHUNK_BYTES));
        }
        unallocated -= chunks;
    }

    synchronized void giveBack(List<MemorySegment> chunks) {
        chunks.forEach(free::push);
    }

    /// No buffer may hold a chunk.
    @Override
    public void close() {
        if (arena.scope().isAlive()) {
            arena.close();
        }
    }
}
