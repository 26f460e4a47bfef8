package io.landfall.core.model;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

/// What the ledger and every collection know of a transaction.
///
/// @param fingerprint of its content, to tell a resend from a reused ID; never 0
/// @param sinceMicros when its first attempt began
/// @param holdMillis or [#ATOMIC], to which [#counting] adds the number of parts
public record TransactionHeader(TransactionId id, long fingerprint, long sinceMicros, int holdMillis) {
    /// The hold that never ends. Nothing revokes such a part, so its transaction is never partial, and is committed as
    /// soon as BEGIN is durable and every part is staged, unless its first coordinator has given up by then.
    public static final int ATOMIC = Integer.MIN_VALUE;

    private static final int MOST_COUNTED_PARTS = 1 << 24;

    public boolean isAtomic() {
        return holdMillis < 0;
    }

    /// An atomic part knows how many there are, so that the collections can tell without their shard whether all were
    /// staged.
    public TransactionHeader counting(int parts) {
        return isAtomic() ? new TransactionHeader(id, fingerprint, sinceMicros, ATOMIC + parts) : this;
    }

    /// 0 unless it is atomic and they were counted.
    public int countedParts() {
        return isAtomic() ? holdMillis - ATOMIC : 0;
    }

    /// Whether a caller can be told that it is committed while its parts are only staged.
    public boolean mayBeConfirmedEarly() {
        return isAtomic()
                && id.repairedName() == null
                && LapseNames.homeOf(id.name()).isEmpty();
    }

    /// It must not be atomic.
    public long holdNanos() {
        return MILLISECONDS.toNanos(holdMillis);
    }

    public Encoder write(Encoder out) {
        return id.write(out).fixed(fingerprint).number(sinceMicros).number(Integer.toUnsignedLong(holdMillis));
    }

    public static void skip(Decoder in) {
        TransactionId.skip(in);
        skipAfterId(in);
    }

    public static void skipAfterId(Decoder in) {
        in.skip(Long.BYTES);
        in.skipNumbers(2);
    }

    public static TransactionHeader read(Decoder in) {
        return new TransactionHeader(TransactionId.read(in), in.fixed(), in.number(), readHold(in));
    }

    private static int readHold(Decoder in) {
        long hold = in.number();
        if (hold < 0 || hold > Integer.toUnsignedLong(ATOMIC + MOST_COUNTED_PARTS)) {
            throw new Decoder.Malformed("a hold is out of range");
        }
        return (int) hold;
    }
}
