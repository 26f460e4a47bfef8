package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.List;

/// A cut as the first shard's feed keeps it: the transactions whose commit had been decided at one instant.
///
/// @param number counts the kept cuts from 1. Each holds all that those before it hold
/// @param millis the wall clock at that instant. It is only a label
/// @param feeds for each shard in order, which entries of its feed are in the cut
/// @param orderedAfter the position of an earlier cut, or 0. No time goes back among the cuts after it, up to this one
public record Cut(long number, long millis, List<Included> feeds, long orderedAfter) {
    /// The shard whose leader takes cuts, and whose feed keeps them.
    public static final int DRIVER = 1;

    public Cut(long number, long millis, List<Included> feeds) {
        this(number, millis, feeds, 0);
    }

    public Included feedOf(int shard) {
        return feeds.get(shard - 1);
    }

    public Encoder write(Encoder out) {
        out.number(number).number(millis).list(feeds, Included::write);
        return orderedAfter == 0 ? out : out.number(orderedAfter);
    }

    /// The decoder must end where the cut does.
    public static Cut read(Decoder in) {
        return new Cut(in.number(), in.number(), in.list(Included::read), in.hasMore() ? in.number() : 0);
    }
}
