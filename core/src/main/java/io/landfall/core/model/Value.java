package io.landfall.core.model;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

/// What a key holds.
public sealed interface Value {
    record Absent() implements Value {
        private static final Absent ONE = new Absent();
    }

    record Int(long number) implements Value {}

    record Text(Bytes utf8) implements Value {}

    record Binary(Bytes bytes) implements Value {}

    static Value absent() {
        return Absent.ONE;
    }

    /// About how many bytes it takes.
    default int size() {
        return switch (this) {
            case Absent _, Int _ -> Long.BYTES;
            case Text(Bytes utf8) -> utf8.array().length;
            case Binary(Bytes bytes) -> bytes.array().length;
        };
    }

    default void write(Encoder out) {
        switch (this) {
            case Absent _ -> out.number(0);
            case Int(long number) -> out.number(1).signed(number);
            case Text(Bytes utf8) -> out.number(2).bytes(utf8);
            case Binary(Bytes bytes) -> out.number(3).bytes(bytes);
        }
    }

    static Value read(Decoder in) {
        return switch (in.integer()) {
            case 0 -> absent();
            case 1 -> new Int(in.signed());
            case 2 -> new Text(in.bytes());
            case 3 -> new Binary(in.bytes());
            default -> throw new Decoder.Malformed("unknown kind of value");
        };
    }
}
