package io.landfall.core.model;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

/// What a key holds.
public sealed interface Value {
    /// The number that an encoded value starts with.
    int ABSENT = 0;

    int INT = 1;
    int TEXT = 2;
    int BINARY = 3;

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
            case Absent _ -> out.number(ABSENT);
            case Int(long number) -> out.number(INT).signed(number);
            case Text(Bytes utf8) -> out.number(TEXT).bytes(utf8);
            case Binary(Bytes bytes) -> out.number(BINARY).bytes(bytes);
        }
    }

    static void skip(Decoder in) {
        switch (in.integer()) {
            case ABSENT -> {}
            case INT -> in.signed();
            case TEXT, BINARY -> in.skipArray();
            default -> throw new Decoder.Malformed("unknown kind of value");
        }
    }

    static Value read(Decoder in) {
        return switch (in.integer()) {
            case ABSENT -> absent();
            case INT -> new Int(in.signed());
            case TEXT -> new Text(in.bytes());
            case BINARY -> new Binary(in.bytes());
            default -> throw new Decoder.Malformed("unknown kind of value");
        };
    }
}
