package io.landfall.core.model;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.List;

/// A transaction's share of one collection. It travels and is stored encoded, as its *body*.
///
/// @param revision the revision that the whole collection must be at, or [#UNCHECKED]
/// @param touches each key once
public record Part(long revision, List<Touch> touches) {
    public static final long UNCHECKED = -1;
    public static final Part EMPTY = new Part(UNCHECKED, List.of());

    /// The most heap that a leader holds for one key of a part or a read, apart from the bytes that the request
    /// brings: its cached row, its reservation, and what is loaded of its present value.
    public static final int KEY_BYTES = 768;

    /// @param revision the revision that the key must be at, or [#UNCHECKED]
    public record Touch(Bytes key, long revision, Action action) {
        public boolean checks() {
            return revision != UNCHECKED;
        }

        public boolean writes() {
            return !(action instanceof Action.None);
        }

        public void write(Encoder out) {
            action.write(out.bytes(key).signed(revision));
        }

        public static Touch read(Decoder in) {
            return new Touch(in.bytes(), in.signed(), Action.read(in));
        }
    }

    public boolean writes() {
        for (Touch touch : touches) {
            if (touch.writes()) {
                return true;
            }
        }
        return false;
    }

    public boolean checks() {
        return revision != UNCHECKED || touches.stream().anyMatch(Touch::checks);
    }

    /// The part without its actions.
    public Part onlyChecks() {
        return new Part(
                revision,
                touches.stream()
                        .filter(Touch::checks)
                        .map(touch -> new Touch(touch.key, touch.revision, Action.none()))
                        .toList());
    }

    /// Whether it checks a write that had not committed when it was read.
    public boolean checksProvisionally() {
        return touches.stream().anyMatch(touch -> ProvisionalRevisions.isProvisional(touch.revision));
    }

    public void write(Encoder out) {
        out.signed(revision).list(touches, Touch::write);
    }

    /// How many keys a body has, without decoding it.
    public static int keys(byte[] body) {
        return keys(new Decoder(body));
    }

    /// The same, for a reader that is at the start of a body.
    public static int keys(Decoder in) {
        var _ = in.signed();
        return in.integer();
    }

    /// Whether a body has no check of the whole collection, and none of the [InternalKeys].
    public static boolean touchesOnlyPlainKeys(byte[] body) {
        Decoder in = new Decoder(body);
        if (in.signed() != UNCHECKED) {
            return false;
        }
        for (int left = in.integer(); left > 0; left--) {
            int keyBytes = in.skipArray();
            if (keyBytes > 0 && body[in.position() - keyBytes] == InternalKeys.MARK) {
                return false;
            }
            var _ = in.signed();
            if (Action.skipToValue(in) == Action.PUT) {
                Value.skip(in);
            }
        }
        return true;
    }

    /// The heap that a leader needs for a part until it has finished. It holds the bytes three times: as the body,
    /// decoded, and in a log entry.
    public static long stagedBytes(byte[] body) {
        return 3L * body.length + (1L + keys(body)) * KEY_BYTES;
    }

    public static Part decode(byte[] body) {
        return read(new Decoder(body));
    }

    public static Part read(Decoder in) {
        return new Part(in.signed(), in.list(Touch::read));
    }
}
