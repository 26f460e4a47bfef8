package io.landfall.core.runtime;

import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A leader's view of one row of [GroupRows.Table#KEYS], which includes what it has decided but not yet saved.
public abstract class CachedRow {
    private static final int OVERHEAD_BYTES = 320;

    public final Bytes key;
    int pins;
    /// How many of those are writes that have yet to be saved.
    int unsavedWrites;
    /// Whether the store had a row for it, or the leader has written it since.
    boolean existed;

    /// Null once loaded.
    @Nullable
    List<Runnable> waiting = new ArrayList<>(1);

    protected CachedRow(Bytes key) {
        this.key = key;
    }

    /// How much of the stored row is fetched at once. A request's charge to the memory budget must cover about this
    /// much.
    protected abstract int mostBytes();

    /// Whether [#load] needs the rest of a longer row too.
    protected boolean needsWholeRow() {
        return false;
    }

    /// The heap that it occupies.
    protected int heapBytes() {
        return OVERHEAD_BYTES + key.array().length;
    }

    /// Called when the store has its last write. From then on nobody is charged for more than [#mostBytes] of it.
    protected void saved() {}

    /// Takes in the stored row, or null if there is none.
    protected abstract void load(byte @Nullable [] row);

    /// The row that the last write leaves in the store, or null if it leaves none.
    protected abstract byte @Nullable [] encode();
}
