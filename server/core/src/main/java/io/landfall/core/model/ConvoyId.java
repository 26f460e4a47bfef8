package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

/// Names one convoy, and is never used again: a group has one leader in a term, and that one counts.
///
/// @param group the lowest of its [Roster]
/// @param term that group's
public record ConvoyId(int group, int term, long count) {
    public Encoder write(Encoder out) {
        return out.number(group).number(term).number(count);
    }

    public static ConvoyId read(Decoder in) {
        return new ConvoyId(in.integer(), in.integer(), in.number());
    }

    @Override
    public String toString() {
        return group + "." + term + "." + count;
    }
}
