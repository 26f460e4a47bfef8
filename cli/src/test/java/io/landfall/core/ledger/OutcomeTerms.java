package io.landfall.core.ledger;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

public final class OutcomeTerms {
    private OutcomeTerms() {}

    /// The page of a shard's rows, as if all its outcomes had been recorded in that term.
    public static byte[] set(byte[] page, int term) {
        Encoder out = new Encoder();
        for (Decoder in = new Decoder(page); in.hasMore(); ) {
            IdRow row = IdRow.of(in.bytes(), in.array());
            row.term = term;
            out.bytes(row.key).array(row.encode());
        }
        return out.toArray();
    }
}
