package io.landfall.core.model;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// All that a [Timer]'s row says about the key that it ends.
///
/// @param deadlineMillis by its collection's clock
public record DatedTimer(long deadlineMillis, Timer timer) {
    /// In an answer, an add also has its collection's name.
    private static final int ADD_BYTES = 96;

    private static final int TIMES_BYTES = 48;

    public static DatedTimer of(Bytes row, Value value) {
        return new DatedTimer(Timer.deadlineMillis(row), Timer.of(value));
    }

    /// Those that one commit sets, by the keys that they end.
    public static Map<Bytes, DatedTimer> setBy(List<Change.Write> writes) {
        Map<Bytes, DatedTimer> timers = Map.of();
        for (Change.Write write : writes) {
            if (write.timer() instanceof DatedTimer timer) {
                timers = timers.isEmpty() ? new HashMap<>() : timers;
                timers.put(Timer.keyOf(write.key()), timer);
            }
        }
        return timers;
    }

    /// The most bytes that it takes, in a row or in an answer.
    public int size() {
        int bytes = TIMES_BYTES;
        for (Timer.Add add : timer.adds()) {
            bytes += ADD_BYTES + add.key().array().length;
        }
        return bytes;
    }

    public void write(Encoder out) {
        timer.write(out.number(deadlineMillis));
    }

    public static DatedTimer read(Decoder in) {
        return new DatedTimer(in.number(), Timer.read(in));
    }
}
