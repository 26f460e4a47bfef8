package io.landfall.core.runtime;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A leader's view of one row of [GroupRows.Table#KEYS], which includes what it has decided but not yet saved.
public abstract class CachedRow extends HashChains.Item {
    private static final int OVERHEAD_BYTES = 320;

    public final Bytes key;
    int pins;
    /// How many of those are writes that have yet to be saved.
    int unsavedWrites;
    /// Whether the store had a row for it, or the leader has written it since.
    boolean existed;

    /// Whether it existed before its last write, or was [#isLikelyReused] after it.
    boolean isReused;

    boolean isLoaded;

    /// The tasks that wait for it to be loaded, if any.
    @Nullable
    List<Runnable> waiting;

    protected CachedRow(Bytes key) {
        this.key = key;
    }

    public final boolean isLoaded() {
        return isLoaded;
    }

    /// How much of the stored row is fetched at once. A request's charge to the memory budget must cover about this
    /// much.
    protected abstract int mostBytes();

    /// Whether [#load] needs the rest of a longer row too.
    protected boolean needsWholeRow(byte[] head) {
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

    /// Whether the last write leaves a row in the store.
    protected boolean exists() {
        return true;
    }

    /// Whether that row is worth keeping in memory even if it is new.
    protected boolean isLikelyReused() {
        return false;
    }

    /// Writes that row.
    protected abstract void encode(Encoder out);

    /// Whether, just after a write, [#load] would restore all of this object from that row, although the store does not
    /// have it yet. The row must then exist, and be shorter than [#mostBytes].
    protected boolean isOnlyItsBytes() {
        return false;
    }
}
