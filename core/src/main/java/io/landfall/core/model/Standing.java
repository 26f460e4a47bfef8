package io.landfall.core.model;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

/// Where a part stands in its collection.
public sealed interface Standing {
    /// Nothing has been heard of it. This is never an answer.
    record Absent() implements Standing {}

    /// Its checks passed and its keys are reserved.
    record Staged() implements Standing {}

    /// Its reservation is gone, but its actions are kept.
    record Revoked() implements Standing {}

    /// @param revision 0 if it had no actions
    record Committed(long revision) implements Standing {}

    /// It was never staged and never will be, so no COMMIT can ever be sent for its transaction.
    record Refused(Reason reason, Bytes key) implements Standing {}

    /// It was once staged, and never will commit.
    ///
    /// @param body kept for a partial outcome to give back; empty if the transaction is known to be lost
    record Dropped(Reason reason, Bytes key, byte[] body) implements Standing {}

    Standing ABSENT = new Absent();
    Standing STAGED = new Staged();
    Standing REVOKED = new Revoked();

    default boolean isFinal() {
        return this instanceof Committed || this instanceof Refused || this instanceof Dropped;
    }

    default void write(Encoder out) {
        switch (this) {
            case Absent _ -> out.number(0);
            case Staged _ -> out.number(1);
            case Revoked _ -> out.number(2);
            case Committed(long revision) -> out.number(3).number(revision);
            case Refused(Reason reason, Bytes key) ->
                out.number(4).choice(reason).bytes(key);
            case Dropped(Reason reason, Bytes key, byte[] body) ->
                out.number(5).choice(reason).bytes(key).array(body);
        }
    }

    static Standing read(Decoder in) {
        return switch (in.integer()) {
            case 0 -> ABSENT;
            case 1 -> STAGED;
            case 2 -> REVOKED;
            case 3 -> new Committed(in.number());
            case 4 -> new Refused(in.choice(Reason.ALL), in.bytes());
            case 5 -> new Dropped(in.choice(Reason.ALL), in.bytes(), in.array());
            default -> throw new Decoder.Malformed("unknown standing");
        };
    }
}
