package io.landfall.core.runtime;

import org.jspecify.annotations.Nullable;

/// The log of a group that may be in a [Convoy]. It calls back only once every share in or ahead of the entry is
/// settled, and released to the replica. So all that waits for a round waits for those blocks too.
public interface ConvoyLog extends LeaderLog {
    /// The one that the group is in, if any.
    @Nullable
    Convoy convoy();

    /// A block through which all are settled.
    long mark();

    /// Says that the next entry has shares, and which is the last.
    void nextCarries(long block);
}
