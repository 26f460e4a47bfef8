package io.landfall.core.runtime;

import io.landfall.core.model.Ticket;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/// Something for each of one shard's open tickets, which are added in their order. Those of the latest term are in a
/// [SequenceMap].
public final class TicketMap<V> {
    private final int shard;
    private final NavigableMap<Ticket, V> ofEarlierTerms = new TreeMap<>();
    private SequenceMap<V> latest = new SequenceMap<>();
    private int term;

    public TicketMap(int shard) {
        this.shard = shard;
    }

    public void add(Ticket ticket, V item) {
        if (ticket.shard() != shard || ticket.term() < term) {
            throw new IllegalArgumentException(ticket + " cannot follow term " + term + " of shard " + shard);
        }
        if (ticket.term() > term) {
            forEachOfLatest(ofEarlierTerms::put);
            latest = new SequenceMap<>();
            term = ticket.term();
        }
        latest.add(ticket.sequence(), item);
    }

    public @Nullable V get(Ticket ticket) {
        return isOfLatest(ticket) ? latest.get(ticket.sequence()) : ofEarlierTerms.get(ticket);
    }

    public @Nullable V remove(Ticket ticket) {
        return isOfLatest(ticket) ? latest.remove(ticket.sequence()) : ofEarlierTerms.remove(ticket);
    }

    public int size() {
        return latest.size() + ofEarlierTerms.size();
    }

    /// A copy, oldest first.
    public List<V> values() {
        List<V> all = new ArrayList<>(size());
        all.addAll(ofEarlierTerms.values());
        latest.forEach((_, item) -> all.add(item));
        return all;
    }

    /// Oldest first. The visitor must not change the map.
    public void forEach(BiConsumer<Ticket, V> visitor) {
        ofEarlierTerms.forEach(visitor);
        forEachOfLatest(visitor);
    }

    private void forEachOfLatest(BiConsumer<Ticket, V> visitor) {
        latest.forEach((sequence, item) -> visitor.accept(new Ticket(shard, term, sequence), item));
    }

    private boolean isOfLatest(Ticket ticket) {
        return ticket.term() == term && ticket.shard() == shard;
    }
}
