package io.landfall.core.collection;

import io.landfall.core.model.Ticket;
import java.util.Arrays;

/// For each ledger shard, a bound on all the tickets that a leader knows anything of.
///
/// A shard numbers its tickets in order, so nearly every PEND is above the bound, and nothing need be searched for it.
final class NewestTickets {
    /// More than a cluster can have.
    private static final int MOST_SHARDS = 512;

    private static final int SEQUENCE_BITS = 40;
    private static final int MOST_TERM = (1 << (Long.SIZE - 2 - SEQUENCE_BITS)) - 1;

    private long[] byShard = {};

    void note(Ticket ticket) {
        int shard = ticket.shard();
        if (shard < MOST_SHARDS) {
            if (shard >= byShard.length) {
                byShard = Arrays.copyOf(byShard, shard + 1);
            }
            byShard[shard] = Math.max(byShard[shard], rank(ticket));
        }
    }

    /// True only if the ticket is later than all of its shard that have been noted.
    boolean areAllBefore(Ticket ticket) {
        int shard = ticket.shard();
        return shard < byShard.length ? byShard[shard] < rank(ticket) : shard < MOST_SHARDS;
    }

    /// Above 0, and never lower for a later ticket. Tickets that do not fit share a rank, and so are searched for.
    private static long rank(Ticket ticket) {
        long mostSequence = (1L << SEQUENCE_BITS) - 1;
        return ticket.term() >= MOST_TERM
                ? Long.MAX_VALUE
                : 1 + ((long) ticket.term() << SEQUENCE_BITS | Math.clamp(ticket.sequence(), 0, mostSequence));
    }
}
