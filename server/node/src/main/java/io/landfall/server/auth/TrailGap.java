package io.landfall.server.auth;

import com.google.protobuf.util.Timestamps;
import io.landfall.api.AdminCall;
import io.landfall.api.AuditResponse;
import java.time.Instant;
import java.util.Optional;

/// Admin calls that an [AuditTrail] lacks, and the times between which they were taken. In its files it is a line like
/// a call's, so that it outlasts a restart.
record TrailGap(int calls, long firstMillis, long lastMillis) {
    static final TrailGap NONE = new TrailGap(0, Long.MAX_VALUE, Long.MIN_VALUE);

    private static final String METHOD = "CallsMissing";
    private static final String SINCE = " since ";

    /// The times may be in either order, since the clock may have gone back.
    static TrailGap between(int calls, long oneMillis, long otherMillis) {
        return new TrailGap(calls, Math.min(oneMillis, otherMillis), Math.max(oneMillis, otherMillis));
    }

    /// What is lost if that line is, which may itself tell of a gap.
    static TrailGap without(AdminCall line) {
        long millis = Timestamps.toMillis(line.getTime());
        return toldBy(line).orElse(new TrailGap(1, millis, millis));
    }

    static Optional<TrailGap> toldBy(AdminCall line) {
        if (!line.getMethod().equals(METHOD)) {
            return Optional.empty();
        }
        String[] numbers = line.getRequest().split(SINCE, -1);
        return Optional.of(new TrailGap(
                Integer.parseInt(numbers[0]),
                Instant.parse(numbers[1]).toEpochMilli(),
                Timestamps.toMillis(line.getTime())));
    }

    TrailGap and(TrailGap other) {
        return new TrailGap(
                (int) Math.min(Integer.MAX_VALUE, (long) calls + other.calls),
                Math.min(firstMillis, other.firstMillis),
                Math.max(lastMillis, other.lastMillis));
    }

    AdminCall line() {
        return AdminCall.newBuilder()
                .setTime(Timestamps.fromMillis(lastMillis))
                .setMethod(METHOD)
                .setRequest(calls + SINCE + Instant.ofEpochMilli(firstMillis))
                .build();
    }

    void addTo(AuditResponse.Builder trail) {
        if (calls > 0) {
            trail.setMissing((int) Math.min(Integer.MAX_VALUE, (long) trail.getMissing() + calls))
                    .addGapsBuilder()
                    .setCalls(calls)
                    .setFirst(Timestamps.fromMillis(firstMillis))
                    .setLast(Timestamps.fromMillis(lastMillis));
        }
    }
}
