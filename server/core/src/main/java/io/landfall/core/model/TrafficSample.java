package io.landfall.core.model;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.List;

/// One transaction that stands for several, from which the directory learns which collections are used together.
///
/// @param weight how many it stands for
/// @param hasNearName whether its client chose a name whose ledger shard is led where its collections are
public record TrafficSample(int weight, boolean hasNearName, List<Integer> collections) {
    /// The length of a UUID's last field.
    private static final int LAST_FIELD = 12;

    /// Clients end such a name with a UUID that ends in `fe`. One random UUID in 256 does too, which bears on nothing.
    public static boolean isNear(Bytes name) {
        byte[] text = name.array();
        int end = text.length;
        return end > LAST_FIELD && text[end - LAST_FIELD - 1] == '-' && text[end - 2] == 'f' && text[end - 1] == 'e';
    }

    public void write(Encoder out) {
        out.number(weight).flag(hasNearName).integers(collections);
    }

    public static TrafficSample read(Decoder in) {
        return new TrafficSample(in.integer(), in.flag(), in.integers());
    }
}
