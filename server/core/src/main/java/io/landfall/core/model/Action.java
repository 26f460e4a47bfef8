package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

/// What a part does to one key.
public sealed interface Action {
    /// The number that an encoded action starts with.
    int NONE = 0;

    int PUT = 1;
    int ADD = 2;

    /// The key is only checked.
    record None() implements Action {
        private static final None ONE = new None();
    }

    /// Deleting is putting [Value#absent].
    record Put(Value value) implements Action {}

    /// A bound that was not given is the end of the range of `long`.
    record Add(long delta, long min, long max) implements Action {}

    static Action none() {
        return None.ONE;
    }

    default void write(Encoder out) {
        switch (this) {
            case None _ -> out.number(NONE);
            case Put(Value value) -> value.write(out.number(PUT));
            case Add(long delta, long min, long max) ->
                out.number(ADD).signed(delta).signed(min).signed(max);
        }
    }

    /// Skips all of an action but a put's value, and returns the number that it starts with.
    static int skipToValue(Decoder in) {
        int kind = in.integer();
        if (kind == ADD) {
            var _ = new Add(in.signed(), in.signed(), in.signed());
        }
        return kind;
    }

    static Action read(Decoder in) {
        return switch (in.integer()) {
            case NONE -> none();
            case PUT -> new Put(Value.read(in));
            case ADD -> new Add(in.signed(), in.signed(), in.signed());
            default -> throw new Decoder.Malformed("unknown kind of action");
        };
    }
}
