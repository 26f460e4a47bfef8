package io.landfall.core.collection;

import io.landfall.core.model.Change;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.runtime.RevisionAges;
import java.util.function.Consumer;

/// Finds a collection's changes in its rows, for tools that have no replica.
public final class SavedChanges {
    private SavedChanges() {}

    /// False if the rows are the directory's or a ledger shard's.
    public static boolean isCollection(GroupRows.View rows) {
        return rows.get(GroupRows.Table.STATE, CommitHistory.REVISION_ROW.array()) != null;
    }

    /// All that have not been pruned, oldest first.
    public static void forEach(GroupRows.View rows, Consumer<Change> visitor) {
        HistoryRows.scan(rows, new RevisionAges(rows).prunedThrough(), change -> {
            visitor.accept(change);
            return true;
        });
    }

    /// Those in a row of [GroupRows.Table#HISTORY] that the latest save has written.
    public static void forEachIn(byte[] key, byte[] row, GroupRows.View rows, Consumer<Change> visitor) {
        var _ = HistoryRows.read(key, row, rows, 0, change -> {
            visitor.accept(change);
            return true;
        });
    }
}
