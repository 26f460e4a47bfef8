package io.landfall.core.collection;

import io.landfall.core.group.Rows;
import io.landfall.core.model.Change;
import java.util.function.Consumer;

/// Finds a collection's changes in its rows, for tools that have no replica.
public final class SavedChanges {
    private SavedChanges() {}

    /// False if the rows are the directory's or a ledger shard's.
    public static boolean isCollection(Rows.View rows) {
        return rows.get(Rows.Table.STATE, History.REVISION_ROW.array()) != null;
    }

    /// All that have not been pruned, oldest first.
    public static void forEach(Rows.View rows, Consumer<Change> visitor) {
        HistoryRows.scan(rows, new Ages(rows).prunedThrough(), change -> {
            visitor.accept(change);
            return true;
        });
    }

    /// Those in a row of [Rows.Table#HISTORY] that the latest save has written.
    public static void forEachIn(byte[] key, byte[] row, Rows.View rows, Consumer<Change> visitor) {
        var _ = HistoryRows.read(key, row, rows, 0, change -> {
            visitor.accept(change);
            return true;
        });
    }
}
