package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import org.jspecify.annotations.Nullable;

/// Names one run of a transaction by one coordinator. Messages name parts by ticket and never by ID, so that a late
/// message cannot reach another run of the same ID.
///
/// @param shard the ledger shard's group
public record Ticket(int shard, int term, long sequence) implements Comparable<Ticket> {
    /// Stands in where a transaction is fused, and so has none. It is never sent or logged.
    public static final Ticket NONE = new Ticket(-1, 0, 0);

    @Override
    public int compareTo(Ticket other) {
        if (shard != other.shard) {
            return Integer.compare(shard, other.shard);
        }
        return term != other.term ? Integer.compare(term, other.term) : Long.compare(sequence, other.sequence);
    }

    public boolean isBefore(Ticket other) {
        return compareTo(other) < 0;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Ticket that && sequence == that.sequence && shard == that.shard && term == that.term;
    }

    /// Shards count at the same pace, so the usual sum of the fields would collide.
    @Override
    public int hashCode() {
        return (int) sequence + shard * 0x9E3779B9;
    }

    public Encoder write(Encoder out) {
        return out.number(shard).number(term).number(sequence);
    }

    public static Ticket read(Decoder in) {
        return new Ticket(in.integer(), in.integer(), in.number());
    }
}
