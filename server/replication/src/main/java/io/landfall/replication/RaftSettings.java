package io.landfall.replication;

import java.time.Duration;

/// The timers and sizes of one node's Raft groups.
///
/// @param heartbeat how often an idle leader is heard from; five missed ones start an election
/// @param heapLogBytes the most that all groups together keep of committed entries on the heap, and again of entries
///     that wait for the disk
/// @param heapLogEntries the most committed entries that one group keeps on the heap
/// @param checkpointBytes how much the shared log grows between flushes of the state
/// @param keptLogBytes how much of the shared log is kept for members that fall behind
/// @param pinnedLogBytes the most of the shared log that is kept for a copy that is under way
/// @param copyBytesPerSecond the most state that this node sends to members that need a copy
/// @param handBackShare for tests: the share of the fast path's steps that are given to MicroRaft for no reason
/// @param indexedEntries about the most entries that the shared log keeps for others, since each takes heap. It
///     overrides `keptLogBytes` and `pinnedLogBytes`.
/// @param steadyLeaders for tests: no peer is accused, and a leader is given up only after twelve missed heartbeats
public record RaftSettings(
        Duration heartbeat,
        long heapLogBytes,
        int heapLogEntries,
        long checkpointBytes,
        long keptLogBytes,
        long pinnedLogBytes,
        long copyBytesPerSecond,
        double handBackShare,
        long indexedEntries,
        boolean steadyLeaders) {
    private static final long MIB = 1 << 20;
    private static final long FULL_HEAP_BYTES = 3072 * MIB;

    /// One member's index counts its entries in an `int`.
    private static final long MOST_INDEXED_ENTRIES = 1 << 30;

    public RaftSettings(
            Duration heartbeat,
            long heapLogBytes,
            int heapLogEntries,
            long checkpointBytes,
            long keptLogBytes,
            long pinnedLogBytes,
            long copyBytesPerSecond,
            double handBackShare) {
        this(
                heartbeat,
                heapLogBytes,
                heapLogEntries,
                checkpointBytes,
                keptLogBytes,
                pinnedLogBytes,
                copyBytesPerSecond,
                handBackShare,
                indexedEntriesBeside(heapLogBytes),
                false);
    }

    /// The index takes 16 bytes an entry. It may have three times the heap of the entries, and 32 MiB at the least.
    private static long indexedEntriesBeside(long heapLogBytes) {
        return Math.min(Math.max(32 * MIB, 3 * heapLogBytes) / 16, MOST_INDEXED_ENTRIES);
    }

    public static RaftSettings defaults() {
        return new RaftSettings(
                Duration.ofMillis(250), 192 * MIB, 2048, 256 * MIB, 1024 * MIB, 8192 * MIB, 64 * MIB, 0);
    }

    /// A small heap means a small share of the machine, and so of its disk and its traffic too. Only the index goes on
    /// growing with a large one, since a long copy needs it.
    public RaftSettings forHeap(long heapBytes) {
        double share = Math.min(1, (double) heapBytes / FULL_HEAP_BYTES);
        return new RaftSettings(
                heartbeat,
                (long) (heapLogBytes * share),
                heapLogEntries,
                (long) (checkpointBytes * share),
                (long) (keptLogBytes * share),
                pinnedLogBytes,
                copyBytesPerSecond,
                handBackShare,
                indexedEntriesBeside((long) (heapLogBytes * ((double) heapBytes / FULL_HEAP_BYTES))),
                steadyLeaders);
    }

    /// So little log that a short test trims it, and makes members catch up from disk and by copy.
    public static RaftSettings tiny() {
        return new RaftSettings(Duration.ofMillis(250), 64 << 10, 16, 32 << 10, 128 << 10, 8192 * MIB, 4 * MIB, 0.05);
    }
}
