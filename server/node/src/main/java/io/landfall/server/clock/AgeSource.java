package io.landfall.server.clock;

import java.util.Optional;

/// The time from which a transaction's age counts, in microseconds since 1970. Any thread may ask.
public interface AgeSource {
    /// The true time lies between the two, unless half of a group's clocks are wrong.
    record Span(long earliestMicros, long latestMicros) {}

    long nowMicros();

    /// The present time, if most of a group's clocks have lately been read.
    default Optional<Span> span() {
        return Optional.empty();
    }

    /// Whether other nodes' clocks bear it out, so that clients may set theirs by it.
    default boolean isAgreed() {
        return false;
    }
}
