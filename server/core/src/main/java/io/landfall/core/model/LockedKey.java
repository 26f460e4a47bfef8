package io.landfall.core.model;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

/// Why a reader or a writer waits: an atomic transaction has had this key for longer than usual. It is only an
/// explanation. It rests on nothing in a log, and nothing is decided by it.
///
/// @param key empty for the whole collection
/// @param awaitedGroup the group that the holder waits for: another of its collections, or its ledger shard
public record LockedKey(int collection, Bytes key, TransactionId holder, int awaitedGroup) {
    public void write(Encoder out) {
        holder.write(out.number(collection).bytes(key)).number(awaitedGroup);
    }

    public static LockedKey read(Decoder in) {
        return new LockedKey(in.integer(), in.bytes(), TransactionId.read(in), in.integer());
    }
}
