package io.landfall.replication;

import java.util.Optional;

/// The room on this node's disk, as replication sees it. Any thread may call, and no call waits for the disk.
public interface Room {
    Room UNLIMITED = new Room() {};

    /// Room that is kept for one copy.
    interface Claim {
        /// Call before a page is stored. The copy may be larger than its sender thought, or the room may have gone.
        default boolean admits(int pageBytes) {
            return true;
        }

        /// Call once, when the copy is whole or has been abandoned.
        default void release() {}
    }

    /// What a copy of this node's member takes, or 0 if other nodes cannot be told.
    default long bytesToOffer(int group) {
        return 0;
    }

    /// Empty if a copy of that size does not fit, beside those that are under way.
    ///
    /// @param bytes 0 if its sender did not say
    default Optional<Claim> claim(int group, long bytes) {
        return Optional.of(new Claim() {});
    }

    /// The most that the log may keep for others, and the most that it may grow between two checkpoints.
    default long logBytes() {
        return Long.MAX_VALUE;
    }

    /// Whether there is none for new data. The log may then not grow to its next checkpoint.
    default boolean isShort() {
        return false;
    }

    /// Whether the log should give back all that it keeps for others.
    default boolean isScarce() {
        return false;
    }

    /// Whether the node must take no more entries, so that its disk does not fill.
    default boolean isUsedUp() {
        return false;
    }
}
