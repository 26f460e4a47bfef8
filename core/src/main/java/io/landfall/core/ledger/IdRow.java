package io.landfall.core.ledger;

import io.landfall.core.group.CachedRow;
import io.landfall.core.model.Closure;
import io.landfall.core.model.Outcome;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import org.jspecify.annotations.Nullable;

/// What the ledger keeps under one ID. The first attempt's ID is the name, so its row also speaks for the name.
final class IdRow extends CachedRow {
    /// The fingerprint of an ID that was lost before its content was known.
    static final long ANY_CONTENT = 0;

    @Nullable
    Outcome outcome;

    long fingerprint;
    /// The age of a lost attempt, for the next to inherit; else 0.
    long sinceMicros;
    /// The later attempt that is committed or partial; else 0.
    int landedAttempt;
    /// The term in which the outcome was recorded.
    int term;

    /// Whether the outcome came from the rows, which hold only what the log has committed.
    boolean wasStored;

    /// Null unless an attempt of this name is partial.
    @Nullable
    Closure closure;

    IdRow(Bytes key) {
        super(key);
    }

    @Override
    protected void load(byte @Nullable [] row) {
        if (row != null) {
            Decoder in = new Decoder(row);
            long head = in.number();
            landedAttempt = (int) (head >> 1);
            closure = (head & 1) == 0 ? null : Closure.read(in);
            if (in.hasMore()) {
                fingerprint = in.fixed();
                sinceMicros = in.number();
                term = in.integer();
                outcome = Outcome.read(in);
                wasStored = true;
            }
        }
    }

    byte[] encode() {
        Encoder out = new Encoder().number(2L * landedAttempt + (closure == null ? 0 : 1));
        if (closure != null) {
            closure.write(out);
        }
        if (outcome != null) {
            outcome.write(out.fixed(fingerprint).number(sinceMicros).number(term));
        }
        return out.toArray();
    }
}
