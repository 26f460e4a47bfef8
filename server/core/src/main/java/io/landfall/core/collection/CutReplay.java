package io.landfall.core.collection;

import io.landfall.core.model.Change;
import io.landfall.core.model.Included;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/// Brings keys that were read before a cut was asked for up to that cut, from their collection's later changes.
///
/// Each write gives its key's whole state. So keys that were read at different revisions may all be given the changes
/// after the earliest.
public final class CutReplay {
    private final Included cut;
    private final long patchedRevision;

    /// For each key that a change outside the cut has written, what such changes have added to it.
    private final Map<Bytes, Long> addedOutside = new HashMap<>();

    /// @param patchedRevision for a counter whose value at the cut is one that it never had. No check may pass with it
    ///     that was made of another value
    public CutReplay(Included cut, long patchedRevision) {
        this.cut = cut;
        this.patchedRevision = patchedRevision;
    }

    /// Call for each change in order. Only adds commute, so only an add in the cut can follow a write outside it.
    public void apply(Change change, BiConsumer<Bytes, KeyState> keys) {
        if (change.revision() > cut.last()) {
            return;
        }
        boolean isInside = cut.has(change.revision());
        for (Change.Write write : change.writes()) {
            Long delta = write.delta();
            Long outside = addedOutside.get(write.key());
            if (!isInside) {
                addedOutside.merge(write.key(), delta == null ? 0 : delta, Long::sum);
            } else if (delta != null && outside != null && write.value() instanceof Value.Int(long sum)) {
                keys.accept(
                        write.key(), new KeyState(patchedRevision, change.transaction(), new Value.Int(sum - outside)));
            } else {
                keys.accept(write.key(), change.state(write));
            }
        }
    }
}
