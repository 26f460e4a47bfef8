package io.landfall.core.collection;

import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionId;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What the log says of a revoked part that conflicts with checks which have committed. See [Contests].
///
/// @param rivals those that are not known to be lost
/// @param yieldedAt the key on which it has yielded, or null
record Contest(List<Rival> rivals, @Nullable Bytes yieldedAt) {
    static final Contest NONE = new Contest(List.of(), null);

    /// @param key a key of the conflict
    record Rival(Ticket ticket, TransactionId id, Bytes key) {
        private static final int OWN_BYTES = 128;

        /// No less than it takes on the heap, in an entry or in a row.
        long bytes() {
            return (long) OWN_BYTES + id.name().array().length + key.array().length;
        }

        void write(Encoder out) {
            id.write(ticket.write(out)).bytes(key);
        }

        static Rival read(Decoder in) {
            return new Rival(Ticket.read(in), TransactionId.read(in), in.bytes());
        }
    }

    boolean isNone() {
        return rivals.isEmpty() && yieldedAt == null;
    }

    Contest with(Rival rival) {
        return new Contest(Stream.concat(rivals.stream(), Stream.of(rival)).toList(), yieldedAt);
    }

    Contest without(Ticket lost) {
        return new Contest(
                rivals.stream().filter(rival -> !rival.ticket.equals(lost)).toList(), yieldedAt);
    }

    /// It must have a rival.
    Contest yielded() {
        return new Contest(rivals, rivals.getFirst().key);
    }

    long bytes() {
        return rivals.isEmpty() ? 0 : rivals.stream().mapToLong(Rival::bytes).sum();
    }

    void write(Encoder out) {
        out.list(rivals, Rival::write).flag(yieldedAt != null);
        if (yieldedAt != null) {
            out.bytes(yieldedAt);
        }
    }

    static Contest read(Decoder in) {
        return new Contest(in.list(Rival::read), in.flag() ? in.bytes() : null);
    }
}
