package io.landfall.core.collection;

import io.landfall.core.message.ToGateway;
import io.landfall.core.model.Change;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.runtime.RevisionAges;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/// Finds a collection's changes in its rows, for tools that have no replica.
public final class SavedChanges {
    private SavedChanges() {}

    /// False if the rows are the directory's or a ledger shard's.
    public static boolean isCollection(GroupRows.View rows) {
        return rows.get(GroupRows.Table.STATE, CommitHistory.REVISION_ROW.array()) != null;
    }

    /// All that have not been pruned, oldest first. Returns the holes among them.
    public static List<ToGateway.Missing> forEach(GroupRows.View rows, Consumer<Change> visitor) {
        List<ToGateway.Missing> holes = new ArrayList<>();
        for (long after = new RevisionAges(rows).prunedThrough();
                ;
                after = holes.getLast().last()) {
            try {
                HistoryRows.scan(rows, after, change -> {
                    visitor.accept(change);
                    return true;
                });
                return holes;
            } catch (HistoryHole hole) {
                holes.add(new ToGateway.Missing(hole.first, hole.last, false));
            }
        }
    }

    /// Those in a row of [GroupRows.Table#HISTORY] that the latest save has written.
    public static void forEachIn(byte[] key, byte[] row, GroupRows.View rows, Consumer<Change> visitor) {
        var _ = HistoryRows.read(key, row, rows, 0, change -> {
            visitor.accept(change);
            return true;
        });
    }
}
