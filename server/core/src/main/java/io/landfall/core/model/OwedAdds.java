package io.landfall.core.model;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.nio.ByteBuffer;
import java.util.Arrays;

/// Says which [Timer] has the adds of a key's expiry, since timers can be found only by their deadlines. It is the
/// value
/// of one of the [InternalKeys], and like a timer it counts only while it has the key's revision.
///
/// @param valueHash of what the key holds. A leader loads only the head of a long value
public record OwedAdds(long valueHash, long deadlineMillis) {
    private static final int KEY_AT = 2;
    private static final long FNV_OFFSET = 0xCBF29CE484222325L;
    private static final long FNV_PRIME = 0x100000001B3L;

    public static OwedAdds of(Value value) {
        Decoder in = new Decoder(((Value.Binary) value).bytes().array());
        return new OwedAdds(in.signed(), in.number());
    }

    public Value toValue() {
        return new Value.Binary(
                new Bytes(new Encoder().signed(valueHash).number(deadlineMillis).toArray()));
    }

    /// FNV-1a. A forged collision gains nothing, since its writer could extend the key anyway.
    public static long hash(Value value) {
        Encoder out = new Encoder();
        value.write(out);
        long hash = FNV_OFFSET;
        for (int i = 0; i < out.size(); i++) {
            hash = (hash ^ (out.buffer()[i] & 0xFF)) * FNV_PRIME;
        }
        return hash;
    }

    public static boolean isRow(Bytes key) {
        return InternalKeys.isOfKind(key, InternalKeys.OWED_ADDS);
    }

    public static Bytes row(Bytes key) {
        return new Bytes(ByteBuffer.allocate(KEY_AT + key.array().length)
                .put(InternalKeys.MARK)
                .put(InternalKeys.OWED_ADDS)
                .put(key.array())
                .array());
    }

    static Bytes keyOf(Bytes row) {
        return new Bytes(Arrays.copyOfRange(row.array(), KEY_AT, row.array().length));
    }
}
