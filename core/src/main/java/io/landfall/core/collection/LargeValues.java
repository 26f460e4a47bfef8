package io.landfall.core.collection;

import static java.util.Objects.requireNonNull;

import io.landfall.core.group.Rows;
import io.landfall.core.model.Cell;
import io.landfall.core.model.Change;
import io.landfall.core.wire.Bytes;
import java.util.HashMap;
import java.util.Map;

/// Finds in the [History] the values that [Keys] leaves there.
final class LargeValues {
    private final Rows.View rows;
    /// Neighbouring keys are often written together, so the last commit that was read is kept.
    private final Map<Bytes, Cell> lastCommit = new HashMap<>();

    private long lastRevision;

    LargeValues(Rows.View rows) {
        this.rows = rows;
    }

    Cell complete(Bytes key, Cell cell) {
        if (!Keys.isElsewhere(cell)) {
            return cell;
        }
        if (cell.revision() != lastRevision) {
            Change change = History.change(rows, cell.revision());
            lastRevision = cell.revision();
            lastCommit.clear();
            change.writes().forEach(write -> lastCommit.put(write.key(), change.cell(write)));
        }
        return requireNonNull(lastCommit.get(key));
    }
}
