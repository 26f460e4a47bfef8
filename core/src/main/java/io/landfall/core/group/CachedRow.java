package io.landfall.core.group;

import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A leader's view of one row of [Rows.Table#KEYS], which includes what it has decided but not yet saved.
public abstract class CachedRow {
    public final Bytes key;
    int pins;
    /// Null once loaded.
    @Nullable
    List<Runnable> waiting = new ArrayList<>(1);

    protected CachedRow(Bytes key) {
        this.key = key;
    }

    /// Takes in the stored row, or null if there is none.
    protected abstract void load(byte @Nullable [] row);
}
