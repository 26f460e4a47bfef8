package io.landfall.backup;

import java.time.Instant;

/// Which cut to restore.
public sealed interface Target {
    record Latest() implements Target {}

    record AtCut(long number) implements Target {}

    /// The last cut that was taken by then.
    record AtTime(Instant time) implements Target {}

    /// The last cut that lacks the transaction with this name, whichever of its attempts landed.
    record Before(String id) implements Target {}
}
