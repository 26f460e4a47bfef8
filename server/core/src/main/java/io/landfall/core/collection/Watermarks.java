package io.landfall.core.collection;

import io.landfall.core.model.Ticket;
import io.landfall.core.model.Watermark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The most that each ledger shard has told a collection about its closed tickets.
final class Watermarks {
    private @Nullable Watermark[] byShard = new Watermark[0];

    void raise(Watermark watermark) {
        int shard = watermark.floor().shard();
        if (shard >= byShard.length) {
            byShard = Arrays.copyOf(byShard, shard + 1);
        }
        Watermark before = byShard[shard];
        byShard[shard] = before == null ? watermark : before.and(watermark);
    }

    /// Lowered so far that, once it is raised here, all shards together list at most so many open tickets, or no more
    /// than before. They are saved in one row. A lower watermark only keeps receipts for longer.
    Watermark loweredToFit(Watermark watermark, int mostListed) {
        if (watermark.open().isEmpty()) {
            return watermark;
        }
        int ofOthers = all().stream()
                .filter(other -> other.floor().shard() != watermark.floor().shard())
                .mapToInt(other -> other.open().size())
                .sum();
        return watermark.listingAtMost(Math.max(0, mostListed - ofOthers));
    }

    boolean cover(Ticket ticket) {
        Watermark watermark = of(ticket.shard());
        return watermark != null && watermark.covers(ticket);
    }

    boolean cover(int shard, int term, long sequence) {
        Watermark watermark = of(shard);
        return watermark != null && watermark.covers(term, sequence);
    }

    Collection<Watermark> all() {
        List<Watermark> all = new ArrayList<>(byShard.length);
        for (Watermark watermark : byShard) {
            if (watermark != null) {
                all.add(watermark);
            }
        }
        return all;
    }

    private @Nullable Watermark of(int shard) {
        return shard < byShard.length ? byShard[shard] : null;
    }
}
