package io.landfall.backup;

import java.util.function.BiConsumer;

/// The first bytes of a chain, which may still be growing.
record Extent(Chain chain, long bytes) {
    static Extent of(Chain chain) {
        return new Extent(chain, chain.bytes());
    }

    void readShards(BiConsumer<Frame, byte[]> visitor) {
        chain.read(bytes, frame -> frame.group() <= chain.ledgerShards(), visitor);
    }

    void readCollections(BiConsumer<Frame, byte[]> visitor) {
        chain.read(bytes, frame -> frame.group() > chain.ledgerShards(), visitor);
    }
}
