package io.landfall.core.message;

/// A request that its leader keeps until there is news, or until the wait is over.
public interface LongPoll {
    int waitMillis();

    /// The same request with another wait.
    Message waitingFor(int millis);
}
