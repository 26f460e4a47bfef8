package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

/// Whether a partial has been dealt with. It leaves [Open] at most once.
public sealed interface Closure {
    record Open() implements Closure {}

    record Acknowledged(String note) implements Closure {}

    /// @param attempt the attempt of the repair that landed
    record Repaired(int attempt) implements Closure {}

    static Closure open() {
        return new Open();
    }

    default Encoder write(Encoder out) {
        return switch (this) {
            case Open _ -> out.number(0);
            case Acknowledged(String note) -> out.number(1).text(note);
            case Repaired(int attempt) -> out.number(1L + attempt);
        };
    }

    static Closure read(Decoder in) {
        int tag = in.integer();
        return switch (tag) {
            case 0 -> open();
            case 1 -> new Acknowledged(in.text());
            default -> new Repaired(tag - 1);
        };
    }
}
