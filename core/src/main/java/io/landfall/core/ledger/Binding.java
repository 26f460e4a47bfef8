package io.landfall.core.ledger;

import io.landfall.core.model.Header;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.List;

/// What BEGIN records under a ticket: all that a successor needs to finish the transaction.
public record Binding(Header header, List<Integer> collections) {
    void write(Encoder out) {
        header.write(out).integers(collections);
    }

    static Binding read(Decoder in) {
        return new Binding(Header.read(in), in.integers());
    }
}
