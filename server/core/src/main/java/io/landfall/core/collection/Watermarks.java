package io.landfall.core.collection;

import io.landfall.core.model.Ticket;
import io.landfall.core.model.Watermark;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/// The most that each ledger shard has told a collection about its closed tickets.
final class Watermarks {
    private final Map<Integer, Watermark> byShard = new HashMap<>();

    void raise(Watermark watermark) {
        byShard.merge(watermark.floor().shard(), watermark, Watermark::and);
    }

    /// Lowered so far that, once it is raised here, all shards together list at most so many open tickets, or no more
    /// than before. They are saved in one row. A lower watermark only keeps receipts for longer.
    Watermark loweredToFit(Watermark watermark, int mostListed) {
        if (watermark.open().isEmpty()) {
            return watermark;
        }
        int ofOthers = byShard.values().stream()
                .filter(other -> other.floor().shard() != watermark.floor().shard())
                .mapToInt(other -> other.open().size())
                .sum();
        return watermark.listingAtMost(Math.max(0, mostListed - ofOthers));
    }

    boolean cover(Ticket ticket) {
        Watermark watermark = byShard.get(ticket.shard());
        return watermark != null && watermark.covers(ticket);
    }

    boolean cover(int shard, int term, long sequence) {
        Watermark watermark = byShard.get(shard);
        return watermark != null && watermark.covers(term, sequence);
    }

    Collection<Watermark> all() {
        return byShard.values();
    }
}
