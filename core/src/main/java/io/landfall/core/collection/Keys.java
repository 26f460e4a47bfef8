package io.landfall.core.collection;

import io.landfall.core.group.PageBudget;
import io.landfall.core.group.Rows;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.Cell;
import io.landfall.core.model.Change;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A collection's present values, one row of [Rows.Table#KEYS] for each key that exists.
final class Keys {
    private Keys() {}

    static void save(Change change, Rows.Writer rows) {
        Encoder row = new Encoder(256);
        for (Change.Write write : change.writes()) {
            if (write.value() instanceof Value.Absent) {
                rows.delete(Rows.Table.KEYS, write.key().array());
            } else {
                change.cell(write).write(row.clear());
                rows.put(Rows.Table.KEYS, write.key().array(), row.toArray());
            }
        }
    }

    static Cell cell(byte @Nullable [] row) {
        return row == null ? Cell.ABSENT : Cell.read(new Decoder(row));
    }

    static ToGateway.Page scan(Rows.View rows, ToCollection.Scan request) {
        List<Bytes> keys = new ArrayList<>();
        List<Cell> cells = new ArrayList<>();
        PageBudget budget = new PageBudget(request.limit());
        Bytes start = request.start().compareTo(request.prefix()) > 0 ? request.start() : request.prefix();
        rows.scan(Rows.Table.KEYS, start.array(), (stored, row) -> {
            Bytes key = new Bytes(stored);
            if (!key.startsWith(request.prefix()) || (!request.end().isEmpty() && key.compareTo(request.end()) >= 0)) {
                return false;
            }
            keys.add(key);
            if (budget.isSpent()) {
                return false;
            }
            cells.add(cell(row));
            budget.spend(stored.length + row.length);
            return true;
        });
        Bytes next = keys.size() > cells.size() ? keys.removeLast() : Bytes.EMPTY;
        return new ToGateway.Page(keys, new ToGateway.Cells(History.revision(rows), cells), next);
    }
}
