package io.landfall.backup;

import io.landfall.api.BackupCatalog;
import io.landfall.core.ledger.LedgerRecords;
import io.landfall.core.wire.Encoder;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/// All that a [Restore] loads into an empty cluster, from a backup or from exports.
public interface RestoreContents {
    interface Rows {
        void add(int group, Consumer<Encoder> rows);
    }

    /// For its settings.
    BackupCatalog catalog();

    /// In the order of their groups.
    List<String> collections();

    long horizonMillis(int shard);

    long timerClockMillis(int collection);

    /// At least the collection's highest revision. Call after [#read].
    long revision(int group);

    /// By collection, how many commits are undone whose names nothing has. Call after [#read].
    default Map<Integer, Long> unnamedCommits() {
        return Map.of();
    }

    /// Gives the same rows in the same order each time.
    ///
    /// @param jump how far each collection's new revision is above [#revision]
    void read(long jump, Rows rows, Consumer<LedgerRecords.Landed> undone, LongConsumer bytesRead);
}
