package io.landfall.backup;

import io.landfall.core.ledger.LedgerRecords;
import io.landfall.core.model.Erasure;
import io.landfall.core.wire.Decoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/// The first bytes of a chain, which may still be growing.
record Extent(Chain chain, long bytes) {
    static Extent of(Chain chain) {
        return new Extent(chain, chain.bytes());
    }

    /// By group, where its log ended when the copy began.
    Map<Integer, Long> starts() {
        Map<Integer, Long> starts = new HashMap<>();
        chain.read(
                bytes,
                frame -> {
                    starts.putIfAbsent(frame.group(), frame.after());
                    return false;
                },
                (_, _) -> {});
        return starts;
    }

    void readShards(BiConsumer<Frame, byte[]> visitor) {
        chain.read(bytes, frame -> frame.group() <= chain.ledgerShards(), visitor);
    }

    /// @param openTickets is given each such page in its turn, with its shard
    void readShards(BiConsumer<Frame, byte[]> visitor, BiConsumer<Integer, byte[]> openTickets) {
        chain.readWithOpenTickets(bytes, frame -> frame.group() <= chain.ledgerShards(), (frame, records) -> {
            if (frame.hasOpenTickets()) {
                openTickets.accept(-frame.group(), records);
            } else {
                visitor.accept(frame, records);
            }
        });
    }

    /// Those that its shards have recorded.
    List<Erasure> erasures() {
        List<Erasure> erasures = new ArrayList<>();
        readShards((_, records) -> LedgerRecords.forEachErasure(new Decoder(records), erasures::add));
        return erasures;
    }

    void readCollections(BiConsumer<Frame, byte[]> visitor) {
        chain.read(bytes, frame -> frame.group() > chain.ledgerShards(), visitor);
    }
}
