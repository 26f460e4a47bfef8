package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

/// A partial outcome in its ledger shard's feed.
///
/// @param position counts the shard's partials from 1, in the order of its log
public record Partial(long position, TransactionId id, TransactionOutcome outcome, Closure closure) {
    public void write(Encoder out) {
        outcome.write(closure.write(id.write(out.number(position))));
    }

    public static Partial read(Decoder in) {
        long position = in.number();
        TransactionId id = TransactionId.read(in);
        Closure closure = Closure.read(in);
        return new Partial(position, id, TransactionOutcome.read(in), closure);
    }
}
