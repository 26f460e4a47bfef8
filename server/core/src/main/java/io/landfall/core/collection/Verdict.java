package io.landfall.core.collection;

import io.landfall.core.model.Reason;
import io.landfall.core.wire.Bytes;

/// What [LockManager] finds of a part that asks for its keys.
sealed interface Verdict {
    enum Plain implements Verdict {
        PASSES,
        /// It waits for a drop's turn, a contest or the catalog, and claims no keys meanwhile.
        STAYS,
        /// Its ranges must first be turned into keys.
        NEEDS_ITS_KEYS,
        /// It claims its keys until their rows show what their expiries give back.
        NEEDS_ITS_ROWS
    }

    record Fails(Reason reason, Bytes key) implements Verdict {}

    /// @param isBehindTurn whether a reader is ahead of it, and not only other parts
    /// @param awaitsAtomic whether it would be refused, were it not for a staged atomic write
    record Waits(LockRequest blocked, boolean isBehindTurn, boolean awaitsAtomic) implements Verdict {}
}
