package io.landfall.core.runtime;

import io.landfall.core.model.TransactionOutcome;
import java.util.List;

/// A transaction on its way through a [Convoy]. All these calls are made on its shard's loop.
///
/// It goes to its collections to be checked, and comes back. The shard then either lists it in a block, or has its
/// parts released. A listed one is committed by its collections, and then recorded, unless the convoy ends first.
public interface Joint {
    interface Owner {
        /// It may come after [Joint#release] too.
        ///
        /// @param passed whether every part holds its keys
        void checked(boolean passed);

        /// The most that [#record] writes. A share cannot be split, so a block is closed by this count.
        int recordBytes();

        /// Writes its row, within the shard's share.
        void record(List<TransactionOutcome.Share> committedParts);
    }

    /// Whether one of its parts waits for its collection's store.
    boolean isLoading();

    /// Decides to commit it. False if the convoy takes no more.
    boolean list();

    /// Frees its keys, and calls back once they all are. Only for one that is not listed, or whose convoy has ended.
    void release(Runnable released);
}
