package io.landfall.core.model;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/// Makes a key expire. It is the value of a row of its own, which the part that puts the key puts too. So the two have
/// the same revision until the key is written again, and only so long does the timer count.
///
/// The row's key is one of the [InternalKeys]: its kind, a time in 8 bytes, and the key that expires. A gateway leaves
/// the time at 0, so that a resend has the same content. The collection's leader sets it to the deadline, by its own
/// clock, which puts the rows in the order in which they are due.
public record Timer(long ttlMillis, List<Add> adds) {
    /// Begins the name of every lapse.
    public static final String ANY_LAPSE_PREFIX = "expiry-";

    /// With a UUIDv7 after it, the name of a lapse whose outcome a retention covers.
    public static final String LAPSE_PREFIX = ANY_LAPSE_PREFIX + "timed-";

    private static final int TIME_AT = 2;
    private static final int KEY_AT = TIME_AT + Long.BYTES;

    /// What is added when the key expires.
    ///
    /// @param collection its group
    public record Add(int collection, Bytes key, long delta) {}

    public static Timer of(Value value) {
        return read(new Decoder(((Value.Binary) value).bytes().array()));
    }

    static Timer read(Decoder in) {
        return new Timer(in.number(), in.list(add -> new Add(add.integer(), add.bytes(), add.signed())));
    }

    public Value toValue() {
        return new Value.Binary(new Bytes(write(new Encoder()).toArray()));
    }

    Encoder write(Encoder out) {
        return out.number(ttlMillis)
                .list(adds, (add, o) -> o.number(add.collection).bytes(add.key).signed(add.delta));
    }

    public static boolean isRow(Bytes key) {
        return InternalKeys.isOfKind(key, InternalKeys.TIMER);
    }

    public static boolean isRow(byte[] bytes, int keyAt, int keyBytes) {
        return keyBytes > 1 && bytes[keyAt] == InternalKeys.MARK && bytes[keyAt + 1] == InternalKeys.TIMER;
    }

    public static Bytes row(long deadlineMillis, Bytes key) {
        return new Bytes(ByteBuffer.allocate(KEY_AT + key.array().length)
                .put(InternalKeys.MARK)
                .put(InternalKeys.TIMER)
                .putLong(deadlineMillis)
                .put(key.array())
                .array());
    }

    public static long deadlineMillis(Bytes row) {
        return ByteBuffer.wrap(row.array()).getLong(TIME_AT);
    }

    /// The key that expires.
    public static Bytes keyOf(Bytes row) {
        return new Bytes(Arrays.copyOfRange(row.array(), KEY_AT, row.array().length));
    }
}
