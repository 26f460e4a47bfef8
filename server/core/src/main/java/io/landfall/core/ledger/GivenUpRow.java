package io.landfall.core.ledger;

import io.landfall.core.runtime.GroupRows;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/// The collections that a shard has stopped asking, because they were given up. A later leader's catalog may lag, so
/// only the log can tell it that an earlier one may have committed parts without their word.
final class GivenUpRow {
    private static final Bytes ROW = Bytes.of("given up");

    private final Set<Integer> collections = new TreeSet<>();
    private boolean isUnsaved;

    GivenUpRow(GroupRows.View saved) {
        if (saved.get(GroupRows.Table.STATE, ROW.array()) instanceof byte[] row) {
            collections.addAll(new Decoder(row).integers());
        }
    }

    boolean has(int collection) {
        return !collections.isEmpty() && collections.contains(collection);
    }

    void add(int collection) {
        isUnsaved |= collections.add(collection);
    }

    Consumer<GroupRows.Writer> takeUnsaved() {
        if (!isUnsaved) {
            return _ -> {};
        }
        isUnsaved = false;
        Encoder row = new Encoder().integers(collections);
        return rows -> rows.put(GroupRows.Table.STATE, ROW.array(), row);
    }
}
