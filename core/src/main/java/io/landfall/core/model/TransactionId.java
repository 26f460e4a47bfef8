package io.landfall.core.model;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

/// One attempt of a named transaction: `booking-81` is the first, and `booking-81~2` the second.
public record TransactionId(Bytes name, int attempt) {
    /// The ID as clients write it.
    public Bytes bytes() {
        return attempt == 1 ? name : Bytes.of(name + "~" + attempt);
    }

    public Encoder write(Encoder out) {
        return out.bytes(name).number(attempt);
    }

    public static TransactionId read(Decoder in) {
        return new TransactionId(in.bytes(), in.integer());
    }

    @Override
    public String toString() {
        return bytes().toString();
    }
}
