package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/// What one ledger shard's applied state says about its tickets: those below the floor are closed for good, except
/// the ones listed. The list is for one collection, and leaves out tickets that have no part there.
public record Watermark(Ticket floor, Set<Ticket> open) {
    public boolean covers(Ticket ticket) {
        return ticket.isBefore(floor) && !open.contains(ticket);
    }

    /// The same, for a ticket of its shard.
    public boolean covers(int term, long sequence) {
        boolean isBelow = term != floor.term() ? term < floor.term() : sequence < floor.sequence();
        return isBelow && (open.isEmpty() || !open.contains(new Ticket(floor.shard(), term, sequence)));
    }

    /// Covers all that either covers, so watermarks may arrive in any order.
    public Watermark and(Watermark other) {
        if (floor.isBefore(other.floor)) {
            return other.and(this);
        }
        if (open.isEmpty()) {
            return this;
        }
        Set<Ticket> stillOpen = new LinkedHashSet<>(open);
        stillOpen.removeIf(other::covers);
        return new Watermark(floor, stillOpen);
    }

    /// Covers no more than this one, and lists at most so many open tickets.
    public Watermark listingAtMost(int most) {
        if (open.size() <= most) {
            return this;
        }
        List<Ticket> sorted = open.stream().sorted().toList();
        return new Watermark(sorted.get(most), new LinkedHashSet<>(sorted.subList(0, most)));
    }

    public void write(Encoder out) {
        floor.write(out).list(open, Ticket::write);
    }

    public static Watermark read(Decoder in) {
        Ticket floor = Ticket.read(in);
        List<Ticket> open = in.list(Ticket::read);
        return new Watermark(floor, open.isEmpty() ? Set.of() : new LinkedHashSet<>(open));
    }
}
