package io.landfall.backup;

import io.landfall.core.ledger.LedgerRecords;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;

/// The contents of exports. They have no cut, and their records come encoded.
public interface ImportContents extends RestoreContents {
    /// Gives the same records in the same order each time, each with its group.
    void records(ObjIntConsumer<byte[]> visitor);

    @Override
    default void read(long jump, Rows rows, Consumer<LedgerRecords.Landed> undone, LongConsumer bytesRead) {
        records((records, group) -> {
            rows.add(group, out -> out.raw(records, 0, records.length));
            bytesRead.accept(records.length);
        });
    }

    /// A collection that has timers takes its clock from them.
    @Override
    default long timerClockMillis(int collection) {
        return 0;
    }
}
