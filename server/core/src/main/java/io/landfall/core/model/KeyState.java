package io.landfall.core.model;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import org.jspecify.annotations.Nullable;

/// A key's value, and the commit that last wrote it.
///
/// @param expiry null unless the key expires. [#write] leaves it out
public record KeyState(
        long revision,
        Bytes transaction,
        Value value,
        @Nullable DatedTimer expiry) {
    public static final KeyState ABSENT = new KeyState(0, Bytes.EMPTY, Value.absent());

    public KeyState(long revision, Bytes transaction, Value value) {
        this(revision, transaction, value, null);
    }

    public KeyState expiring(@Nullable DatedTimer timer) {
        return timer == null ? this : new KeyState(revision, transaction, value, timer);
    }

    /// About how many bytes it takes.
    public int size() {
        return transaction.array().length + value.size() + (expiry == null ? 0 : expiry.size());
    }

    public void write(Encoder out) {
        value.write(out.number(revision).bytes(transaction));
    }

    public static KeyState read(Decoder in) {
        return new KeyState(in.number(), in.bytes(), Value.read(in));
    }
}
