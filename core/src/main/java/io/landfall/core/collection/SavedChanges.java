package io.landfall.core.collection;

import io.landfall.core.group.Rows;
import io.landfall.core.model.Change;
import java.util.Arrays;
import java.util.function.Consumer;

/// Finds a collection's changes among rows that have been copied out of a store, in the store's order.
public final class SavedChanges {
    private final Consumer<Change> visitor;
    private boolean isCollection;

    public SavedChanges(Consumer<Change> visitor) {
        this.visitor = visitor;
    }

    public void read(Rows.Table table, byte[] key, byte[] row) {
        isCollection |= table == Rows.Table.STATE && Arrays.equals(key, History.REVISION_ROW.array());
        if (isCollection && table == Rows.Table.HISTORY) {
            History.forEachCommit(row, visitor);
        }
    }

    /// False if the rows so far have been the directory's or a ledger shard's.
    public boolean isCollection() {
        return isCollection;
    }
}
