package io.landfall.core.collection;

import io.landfall.core.model.PartState;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.Watermark;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// A leader's index of how each finished part ended, until a watermark covers it.
///
/// A busy node holds tens of thousands, each for over a second, and nearly all say "committed at this revision". Those
/// are kept as numbers in arrays, because the collector would copy every object in its next pause.
final class FinishedParts {
    /// @param inherited whether it finished under an earlier leader
    record Receipt(PartState partState, boolean inherited) {}

    private final Map<Integer, OfShard> byShard = new HashMap<>();

    /// The bodies of the parts that this leader has dropped. Its replica has, and counts, those of earlier leaders.
    private long bodyBytes;

    long bodyBytes() {
        return bodyBytes;
    }

    @Nullable
    Receipt get(Ticket ticket) {
        OfShard shard = byShard.get(ticket.shard());
        return shard == null ? null : shard.get(ticket);
    }

    /// A part finishes once.
    void add(Ticket ticket, PartState partState, boolean inherited) {
        OfShard shard = byShard.computeIfAbsent(ticket.shard(), _ -> new OfShard());
        if (!inherited && partState instanceof PartState.Committed(long revision)) {
            shard.addCommitted(ticket.term(), ticket.sequence(), revision);
        } else {
            shard.others.put(ticket, new Receipt(partState, inherited));
            bodyBytes += inherited ? 0 : partState.bodyBytes();
        }
    }

    void forget(Watermark watermark) {
        OfShard shard = byShard.get(watermark.floor().shard());
        if (shard != null) {
            shard.others.forEach((ticket, receipt) ->
                    bodyBytes -= !receipt.inherited && watermark.covers(ticket) ? receipt.partState.bodyBytes() : 0);
            shard.forget(watermark);
            if (shard.committed == 0 && shard.others.isEmpty()) {
                byShard.remove(watermark.floor().shard());
            }
        }
    }

    private static final class OfShard {
        /// A place in the table is a ticket's term plus one, or 0 if it is free, then its sequence, then the revision.
        private static final int WIDTH = 3;

        private static final int LEAST_PLACES = 4;

        final Map<Ticket, Receipt> others = new HashMap<>();

        /// Open addressing, and at most half full.
        private long[] table = new long[WIDTH * LEAST_PLACES];

        private int committed;

        @Nullable
        Receipt get(Ticket ticket) {
            int at = find(ticket.term(), ticket.sequence());
            return table[at] == 0 ? others.get(ticket) : new Receipt(new PartState.Committed(table[at + 2]), false);
        }

        void addCommitted(int term, long sequence, long revision) {
            if (2 * (committed + 1) > table.length / WIDTH) {
                rebuild(null);
            }
            put(term, sequence, revision);
        }

        void forget(Watermark watermark) {
            others.keySet().removeIf(watermark::covers);
            rebuild(watermark);
        }

        private void rebuild(@Nullable Watermark without) {
            long[] old = table;
            table = new long[WIDTH * Math.max(LEAST_PLACES, 4 * Integer.highestOneBit(committed))];
            committed = 0;
            for (int at = 0; at < old.length; at += WIDTH) {
                int term = (int) (old[at] - 1);
                if (old[at] != 0 && (without == null || !without.covers(term, old[at + 1]))) {
                    put(term, old[at + 1], old[at + 2]);
                }
            }
        }

        private void put(int term, long sequence, long revision) {
            int at = find(term, sequence);
            committed += table[at] == 0 ? 1 : 0;
            table[at] = term + 1L;
            table[at + 1] = sequence;
            table[at + 2] = revision;
        }

        /// The ticket's place, or the free one where it belongs.
        private int find(int term, long sequence) {
            int mask = table.length / WIDTH - 1;
            for (int place = (int) ((sequence * 0x9E3779B97F4A7C15L) >>> Integer.SIZE); ; place++) {
                int at = WIDTH * (place & mask);
                if (table[at] == 0 || (table[at] == term + 1L && table[at + 1] == sequence)) {
                    return at;
                }
            }
        }
    }
}
