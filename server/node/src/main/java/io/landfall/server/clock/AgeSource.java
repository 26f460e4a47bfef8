package io.landfall.server.clock;

/// The time from which a transaction's age counts, in microseconds since 1970. Any thread may ask.
public interface AgeSource {
    long nowMicros();

    /// Whether other nodes' clocks bear it out, so that clients may set theirs by it.
    default boolean isAgreed() {
        return false;
    }
}
