package io.landfall.server.disk;

import io.landfall.storage.Store.Space;

/// Divides a disk's free space at one moment. `journal/disk-room.md` has the reasons for the shares.
///
/// Nodes that share a file system each take the others to need what they do.
///
/// @param sharers how many nodes keep their data on this file system
/// @param checkpointBytes how much the log grows between two flushes
/// @param logBytes how long the log is
/// @param logBytesPerSecond how fast it has lately grown
record DiskBudget(Space space, int sharers, long checkpointBytes, long logBytes, long logBytesPerSecond) {
    private static final long LEAST_RESERVE_BYTES = 64 << 20;

    /// A byte of the log is stored up to three times, and a refusal may take three seconds to reach every shard.
    private static final int RESERVE_PER_LOG_BYTE_A_SECOND = 9;

    /// What is kept free for all the nodes on the disk, for the work that goes on once writes are refused. It does not
    /// grow with the disk. A small disk keeps a share of itself instead, and so does the little that others' files
    /// leave of a large one.
    long reserveBytes() {
        long inFlight = sharers * RESERVE_PER_LOG_BYTE_A_SECOND * logBytesPerSecond;
        return idleReserveBytes() + Math.min(inFlight, usableBytes() / 8);
    }

    private long idleReserveBytes() {
        long forCheckpoints = Math.min(sharers * checkpointBytes, usableBytes() / 6);
        return Math.min(Math.max(sharers * LEAST_RESERVE_BYTES, forCheckpoints), space.totalBytes() / 6);
    }

    /// What other programs leave to the nodes. The nodes' own writes do not change it.
    private long usableBytes() {
        return Math.clamp(settledBytes() + sharers * (space.heldBytes() + logBytes), 0, space.totalBytes());
    }

    /// The log gives way to data, since no drop or retention shortens it: it keeps a quarter of the room that there
    /// would be without it, and grows by as much again. A little stays, so that a short absence needs no copy.
    long logShareBytes() {
        return Math.max(idleReserveBytes() / sharers / 2, (roomBytes() / sharers + logBytes) / 4);
    }

    /// What is still free once the writes and the merges that are under way have reached the disk.
    long spareBytes() {
        return space.freeBytes() - sharers * space.unflushedBytes() - space.toMergeBytes();
    }

    /// What new data may take: it leaves the reserve, and the room for the largest merge.
    long roomBytes() {
        return Math.min(spareBytes(), settledBytes() - sharers * space.rewriteBytes()) - reserveBytes();
    }

    /// This node's share of what is left once every merge has ended, with what it holds.
    long capacityBytes() {
        return Math.max(0, space.heldBytes() + (settledBytes() - reserveBytes()) / sharers);
    }

    private long settledBytes() {
        return space.freeBytes() + space.mergedBytes() - sharers * space.unflushedBytes();
    }

    /// With less to spare, deletions are refused too.
    long fullBytes() {
        return reserveBytes() / 8 * 5;
    }

    /// With less, the node takes no entries.
    long floorBytes() {
        return reserveBytes() / 8 * 3;
    }

    /// What a node must gain before it leaves a level, so that it does not change levels with every write.
    long marginBytes() {
        return reserveBytes() / 8;
    }

    /// A copy restores a group's slack, so it may use the reserve down to [#fullBytes].
    ///
    /// @param replacedBytes the copy takes the place of so much, and so may borrow the room for merging
    boolean fitsACopy(long bytes, long replacedBytes) {
        long growth = bytes - Math.min(replacedBytes, space.rewriteBytes());
        boolean leavesRoomToMerge = growth <= marginBytes() / 8 || growth <= roomBytes() + reserveBytes() - fullBytes();
        return leavesRoomToMerge && bytes <= spareBytes() - fullBytes();
    }
}
