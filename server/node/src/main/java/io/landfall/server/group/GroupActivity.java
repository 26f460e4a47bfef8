package io.landfall.server.group;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.runtime.OpenTransaction;
import java.util.List;

/// What a group that this node leads has done since someone last looked.
///
/// @param open transactions without an outcome, or parts that are staged or revoked
public record GroupActivity(
        int group, long writes, int open, ContentionStats.Seen conflicts, List<OpenTransaction> longPending) {
    /// A transaction that has been open for longer is long-pending.
    static final long LONG_NANOS = SECONDS.toNanos(1);
}
