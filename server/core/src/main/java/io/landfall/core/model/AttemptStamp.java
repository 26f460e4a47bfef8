package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
/// When the ledger took an attempt up, for which call, and what that said of it.
///
/// A ticket's stamp is logged with BEGIN and not with the outcome. A commit is answered before the ledger records it,
/// so
/// a successor that records it instead must be able to give the same time.
///
/// @param millis the wall clock of the shard's leader. It is only reported, and decides nothing
/// @param call as in [CallOrigin]

/// @param metadata which only a [TransactionOutcome] stores
public record AttemptStamp(long millis, int call, TransactionMetadata metadata) {
    public static final AttemptStamp NONE = new AttemptStamp(0, 0);

    public AttemptStamp(long millis, int call) {
        this(millis, call, TransactionMetadata.NONE);
    }

    public AttemptStamp with(TransactionMetadata other) {
        return other.equals(metadata) ? this : new AttemptStamp(millis, call, other);
    }

    /// Whether the asking call is known not to be the one that made this attempt.
    public boolean isReplayFor(int askingCall) {
        return call != 0 && askingCall != 0 && call != askingCall;
    }

    public Encoder write(Encoder out) {
        return out.number(millis).fixedInt(call);
    }

    public static AttemptStamp read(Decoder in) {
        return new AttemptStamp(in.number(), in.fixedInt());
    }
}
