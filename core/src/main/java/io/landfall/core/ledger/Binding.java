package io.landfall.core.ledger;

import io.landfall.core.model.Header;
import io.landfall.core.model.Origin;
import io.landfall.core.model.Stamp;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.List;

/// What BEGIN records under a ticket: all that a successor needs to finish the transaction.
///
/// @param millis when the ticket began, which is the time of its outcome
public record Binding(Header header, List<Integer> collections, Origin origin, long millis) {
    public Stamp stamp() {
        return new Stamp(millis, origin.call());
    }

    void write(Encoder out) {
        origin.write(header.write(out).integers(collections)).number(millis);
    }

    static Binding read(Decoder in) {
        return new Binding(Header.read(in), in.integers(), Origin.read(in), in.number());
    }
}
