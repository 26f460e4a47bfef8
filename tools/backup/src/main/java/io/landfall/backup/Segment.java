package io.landfall.backup;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/// What one object of a [BucketChain] holds, apart from the pages that it adds. Those follow it.
///
/// @param previous the salt of the object before it, so that no object of another backup passes for part of this one.
///     A mark has zeros, since it must also end a chain that cannot be read
/// @param end how many bytes of pages the chain has, with this object's
/// @param manifest as of this object. A mark has none
record Segment(Kind kind, byte[] previous, long end, byte[] manifest) {
    /// The newest object's gives the state of its chain. They are stored by their positions.
    enum Kind {
        SAVED,
        DRAFT,
        /// A mark: the chain takes no more, since a later one begins.
        CLOSED,
        /// A mark: the chain is being deleted.
        DELETED;

        boolean isHidden() {
            return this == DRAFT || this == DELETED;
        }
    }

    static Segment mark(Kind kind) {
        return new Segment(kind, new byte[BackupKey.SALT_BYTES], 0, new byte[0]);
    }

    List<byte[]> encode(List<byte[]> pages) {
        List<byte[]> pieces = new ArrayList<>();
        pieces.add(ByteBuffer.allocate(1 + previous.length + Long.BYTES + Integer.BYTES)
                .put((byte) kind.ordinal())
                .put(previous)
                .putLong(end)
                .putInt(manifest.length)
                .array());
        pieces.add(manifest);
        pieces.addAll(pages);
        return pieces;
    }

    /// Leaves the buffer at the pages.
    static Segment decode(ByteBuffer in) {
        Kind kind = Kind.values()[in.get()];
        byte[] previous = new byte[BackupKey.SALT_BYTES];
        long end = in.get(previous).getLong();
        byte[] manifest = new byte[in.getInt()];
        in.get(manifest);
        return new Segment(kind, previous, end, manifest);
    }
}
