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
