package io.landfall.core.model;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

/// What the ledger and every collection know of a transaction.
///
/// @param fingerprint of its content, to tell a resend from a reused ID; never 0
/// @param sinceMicros when its first attempt began
public record TransactionHeader(TransactionId id, long fingerprint, long sinceMicros, int holdMillis) {
    public long holdNanos() {
        return MILLISECONDS.toNanos(holdMillis);
    }

    public Encoder write(Encoder out) {
        return id.write(out).fixed(fingerprint).number(sinceMicros).number(holdMillis);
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
        return new TransactionHeader(TransactionId.read(in), in.fixed(), in.number(), in.integer());
    }
}
