package io.landfall.transact;

/// A node's two times. Any thread may ask.
public interface Clocks {
    /// For deadlines.
    long nanoTime();

    /// For ages: the time since 1970 that most nodes agree on.
    long nowMicros();
}
