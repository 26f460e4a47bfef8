package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

/// What a part does to one key.
public sealed interface Action {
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
            case None _ -> out.number(0);
            case Put(Value value) -> value.write(out.number(1));
            case Add(long delta, long min, long max) ->
                out.number(2).signed(delta).signed(min).signed(max);
        }
    }

    static Action read(Decoder in) {
        return switch (in.integer()) {
            case 0 -> none();
            case 1 -> new Put(Value.read(in));
            case 2 -> new Add(in.signed(), in.signed(), in.signed());
            default -> throw new Decoder.Malformed("unknown kind of action");
        };
    }
}
