package io.landfall.core.collection;

import static java.util.Objects.requireNonNull;

import io.landfall.core.group.Rows;
import io.landfall.core.model.Change;
import io.landfall.core.model.KeyState;
import io.landfall.core.wire.Bytes;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Finds the values that a leader did not load: in their keys' rows, or in the [History] if [Keys] left them there.
final class LargeValues {
    private final Rows.View rows;
    /// Neighbouring keys are often written together, so the last commit that was read is kept.
    private final Map<Bytes, KeyState> lastCommit = new HashMap<>();

    private long lastRevision;

    LargeValues(Rows.View rows) {
        this.rows = rows;
    }

    /// Null if the rows no longer hold the state, which can be only if it was found in them at an earlier moment.
    @Nullable
    KeyState complete(Bytes key, KeyState state) {
        if (!Keys.isElsewhere(state)) {
            return state;
        }
        if (state.revision() != lastRevision) {
            KeyState now = Keys.state(rows.get(Rows.Table.KEYS, key.array()));
            boolean unchanged = now.revision() == state.revision();
            if (unchanged && !Keys.isElsewhere(now)) {
                return now;
            }
            Change change = History.change(rows, state.revision());
            if (change == null && unchanged) {
                throw new IllegalStateException("the history has lost the value of revision " + state.revision());
            } else if (change == null) {
                return null;
            }
            lastRevision = state.revision();
            lastCommit.clear();
            change.writes().forEach(write -> lastCommit.put(write.key(), change.state(write)));
        }
        return requireNonNull(lastCommit.get(key));
    }
}
