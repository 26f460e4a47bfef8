package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.List;
/// A cut as the first shard's feed keeps it: the transactions whose commit had been decided at one instant.
///
/// @param number counts the kept cuts from 1. Each holds all that those before it hold
/// @param millis the wall clock at that instant. It is only a label
/// @param feeds for each shard in order, which entries of its feed are in the cut

public record Cut(long number, long millis, List<Included> feeds) {
    /// The shard whose leader takes cuts, and whose feed keeps them.
    public static final int DRIVER = 1;

    public Included feedOf(int shard) {
        return feeds.get(shard - 1);
    }

    public Encoder write(Encoder out) {
        return out.number(number).number(millis).list(feeds, Included::write);
    }

    public static Cut read(Decoder in) {
        return new Cut(in.number(), in.number(), in.list(Included::read));
    }
}
