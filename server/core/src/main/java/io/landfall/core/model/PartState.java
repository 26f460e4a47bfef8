package io.landfall.core.model;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

/// Where a part stands in its collection.
public sealed interface PartState {
    /// Nothing has been heard of it. This is never an answer.
    record Absent() implements PartState {
        private static final Absent ONE = new Absent();
    }

    /// Its checks passed and its keys are reserved.
    record Staged() implements PartState {
        private static final Staged ONE = new Staged();
    }

    /// Its reservation is gone, but its actions are kept.
    record Revoked() implements PartState {
        private static final Revoked ONE = new Revoked();
    }

    /// @param revision 0 if it had no actions
    record Committed(long revision) implements PartState {}

    /// It was never staged and never will be, so no COMMIT can ever be sent for its transaction.
    record Refused(Reason reason, Bytes key) implements PartState {}

    /// It was once staged, and never will commit.
    ///
    /// @param body kept for a partial outcome to give back; empty if the transaction is known to be lost
    record Dropped(Reason reason, Bytes key, byte[] body) implements PartState {}

    /// Its collection was given up before it said how the part ended. This is never an answer.
    ///
    /// @param recordedRevision if the ledger had recorded it as a joint's commit, the revision that it had there
    record Unknown(long recordedRevision) implements PartState {
        public static final Unknown UNRECORDED = new Unknown(-1);

        public boolean wasRecorded() {
            return recordedRevision >= 0;
        }
    }

    static PartState absent() {
        return Absent.ONE;
    }

    static PartState staged() {
        return Staged.ONE;
    }

    static PartState revoked() {
        return Revoked.ONE;
    }

    default boolean isFinal() {
        return this instanceof Committed
                || this instanceof Refused
                || this instanceof Dropped
                || this instanceof Unknown;
    }

    /// The size of the actions that a dropped part keeps, and otherwise 0.
    default int bodyBytes() {
        return this instanceof Dropped dropped ? dropped.body().length : 0;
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
            case Unknown(long recordedRevision) -> out.number(6).signed(recordedRevision);
        }
    }

    static PartState read(Decoder in) {
        return switch (in.integer()) {
            case 0 -> absent();
            case 1 -> staged();
            case 2 -> revoked();
            case 3 -> new Committed(in.number());
            case 4 -> new Refused(in.choice(Reason.ALL), in.bytes());
            case 5 -> new Dropped(in.choice(Reason.ALL), in.bytes(), in.array());
            case 6 -> new Unknown(in.signed());
            default -> throw new Decoder.Malformed("unknown standing");
        };
    }
}
