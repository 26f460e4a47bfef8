package io.landfall.core.runtime;

import io.landfall.core.message.ToLedger;
import io.landfall.core.model.TransactionHeader;
import java.util.List;

/// A set of groups that one node leads, and that commit transactions together in one round, as a shard in it sees it.
/// See `journal/convoys.md`.
public interface Convoy {
    /// Every group logs and saves the whole roster, so its cost grows with the square of this.
    int MOST_COLLECTIONS = 512;

    /// Whether a transaction in these collections may be a [Joint].
    boolean takes(List<Integer> collections);

    /// Has each collection check its part and reserve its keys, and later calls [Joint.Owner#checked].
    ///
    /// @param client whose share of the memory its parts are charged to
    Joint check(int shard, TransactionHeader header, ToLedger.Submit submit, int client, Joint.Owner owner);
}
