package io.landfall.core.runtime;

import static java.util.Objects.requireNonNull;

import io.landfall.core.model.RestoreProgress;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// A replica's applied [RestoreProgress].
public final class RestoreRow {
    private static final Bytes ROW = Bytes.of("restore");

    private @Nullable RestoreProgress progress;
    private boolean changed;

    public RestoreRow(GroupRows.View saved) {
        byte[] row = saved.get(GroupRows.Table.STATE, ROW.array());
        progress = row == null ? null : RestoreProgress.read(new Decoder(row));
    }

    /// Null if the group was not restored from a backup.
    public @Nullable RestoreProgress progress() {
        return progress;
    }

    public boolean isUnfinished() {
        return progress != null && !progress.finished();
    }

    /// Applies what a [RestoreLoader] logged.
    ///
    /// @param rows is given a reader of the batch, over bytes that never change
    /// @param last is given the last batch instead
    public void apply(Decoder entry, Consumer<Decoder> rows, Consumer<Decoder> last) {
        progress = RestoreProgress.read(entry);
        changed = true;
        Decoder batch = new Decoder(entry.buffer());
        entry.enterArray(batch);
        if (progress.finished()) {
            last.accept(batch);
        } else {
            rows.accept(batch);
        }
    }

    public Consumer<GroupRows.Writer> takeUnsaved() {
        if (!changed) {
            return _ -> {};
        }
        changed = false;
        byte[] row = requireNonNull(progress).write(new Encoder()).toArray();
        return rows -> rows.put(GroupRows.Table.STATE, ROW.array(), row);
    }
}
