package io.landfall.core.collection;

import static java.util.Objects.requireNonNull;

import io.landfall.core.group.Rows;
import io.landfall.core.model.Cell;
import io.landfall.core.model.Change;
import io.landfall.core.wire.Bytes;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Finds in the [History] the values that [Keys] leaves there.
final class LargeValues {
    private final Rows.View rows;
    /// Neighbouring keys are often written together, so the last commit that was read is kept.
    private final Map<Bytes, Cell> lastCommit = new HashMap<>();

    private long lastRevision;

    LargeValues(Rows.View rows) {
        this.rows = rows;
    }

    /// Null if the rows no longer hold the cell, which can be only if it was found in them at an earlier moment.
    @Nullable
    Cell complete(Bytes key, Cell cell) {
        if (!Keys.isElsewhere(cell)) {
            return cell;
        }
        if (cell.revision() != lastRevision) {
            Change change = History.change(rows, cell.revision());
            if (change == null) {
                return stillInKeys(key, cell.revision());
            }
            lastRevision = cell.revision();
            lastCommit.clear();
            change.writes().forEach(write -> lastCommit.put(write.key(), change.cell(write)));
        }
        return requireNonNull(lastCommit.get(key));
    }

    private @Nullable Cell stillInKeys(Bytes key, long revision) {
        Cell now = Keys.cell(rows.get(Rows.Table.KEYS, key.array()));
        if (now.revision() == revision && Keys.isElsewhere(now)) {
            throw new IllegalStateException("the history has lost the value of revision " + revision);
        }
        return now.revision() == revision ? now : null;
    }
}
