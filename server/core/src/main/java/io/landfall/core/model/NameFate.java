package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
/// What has become of a name, over all its attempts. At most one attempt *holds* a name: the one that is open, has
/// landed or was declined. While one does, no other can begin.
///
/// @param attempt the number of the attempt that holds the name, or 0
/// @param outcome that attempt's outcome so far
/// @param closure null unless that outcome is a partial
/// @param decline null unless the application declined the name
import org.jspecify.annotations.Nullable;

public record NameFate(
        int attempt,
        @Nullable TransactionOutcome outcome,
        @Nullable Closure closure,
        @Nullable Decline decline,
        LostAttempts losses) {
    public boolean isHeld() {
        return attempt != 0;
    }

    /// Whether the ledger knows no attempt of the name.
    public boolean isBlank() {
        return !isHeld() && losses.listed().isEmpty();
    }

    /// @param beside an outcome that the reader has already. A partial can be a megabyte, so it is not written twice.
    public void write(Encoder out, @Nullable TransactionOutcome beside) {
        boolean isOther = outcome != null && !outcome.equals(beside);
        out.number(attempt).flag(isOther);
        if (outcome != null && isOther) {
            outcome.write(out);
        }
        out.optional(closure, Closure::write).optional(decline, Decline::write);
        losses.write(out);
    }

    public static NameFate read(Decoder in, @Nullable TransactionOutcome beside) {
        int attempt = in.integer();
        TransactionOutcome outcome = in.flag() ? TransactionOutcome.read(in) : attempt == 0 ? null : beside;
        if ((attempt == 0) != (outcome == null)) {
            throw new Decoder.Malformed("a fate has an outcome exactly if an attempt holds the name");
        }
        return new NameFate(
                attempt, outcome, in.optional(Closure::read), in.optional(Decline::read), LostAttempts.read(in));
    }
}
