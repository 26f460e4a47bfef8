package io.landfall.core.model;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

/// A key's value, and the commit that last wrote it.
public record KeyState(long revision, Bytes transaction, Value value) {
    public static final KeyState ABSENT = new KeyState(0, Bytes.EMPTY, Value.absent());

    /// About how many bytes it takes.
    public int size() {
        return transaction.array().length + value.size();
    }

    public void write(Encoder out) {
        value.write(out.number(revision).bytes(transaction));
    }

    public static KeyState read(Decoder in) {
        return new KeyState(in.number(), in.bytes(), Value.read(in));
    }
}
