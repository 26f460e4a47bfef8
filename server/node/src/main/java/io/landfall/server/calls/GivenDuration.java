package io.landfall.server.calls;

import static io.landfall.server.calls.ProtoReader.FIELD;

import com.google.protobuf.Duration;
import io.landfall.server.common.ApiException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/// A duration as a client gave it.
record GivenDuration(long seconds, int nanos) {
    static GivenDuration of(Duration given) {
        return new GivenDuration(given.getSeconds(), given.getNanos());
    }

    /// @param earlier what the same field has given so far
    static GivenDuration read(ProtoReader fields, @Nullable GivenDuration earlier) throws IOException {
        long seconds = earlier == null ? 0 : earlier.seconds;
        int nanos = earlier == null ? 0 : earlier.nanos;
        int outer = fields.enter();
        for (int tag; (tag = fields.in.readTag()) != 0; ) {
            switch (tag) {
                case Duration.SECONDS_FIELD_NUMBER << FIELD -> seconds = fields.in.readInt64();
                case Duration.NANOS_FIELD_NUMBER << FIELD -> nanos = fields.in.readInt32();
                default -> throw ProtoReader.unknown(tag, Duration.getDescriptor());
            }
        }
        fields.leave(outer);
        return new GivenDuration(seconds, nanos);
    }

    /// Rounds up, so that a tiny duration does not become none.
    int millis(String what, java.time.Duration most) {
        return Math.toIntExact(longMillis(what, most));
    }

    long longMillis(String what, java.time.Duration most) {
        long millis = Math.clamp(seconds, -1, Integer.MAX_VALUE) * 1000L + Math.ceilDiv(nanos, 1_000_000);
        if (seconds < 0 || nanos < 0 || millis > most.toMillis()) {
            throw ApiException.invalid("the " + what + " must be between 0 and " + most.toSeconds() + " s");
        }
        return millis;
    }
}
