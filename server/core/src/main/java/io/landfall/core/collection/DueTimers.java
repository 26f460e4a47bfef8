package io.landfall.core.collection;

import static io.landfall.core.runtime.GroupRows.Table.KEYS;

import io.landfall.core.model.KeyState;
import io.landfall.core.model.OwedAdds;
import io.landfall.core.model.Part;
import io.landfall.core.model.Timer;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A page of the timers that are due, from the stored rows.
final class DueTimers {
    /// A page ends once its timers need this much heap on their way through [Lapses].
    static final long FULL_BYTES = 4 << 20;

    /// @param revision of the timer's row
    /// @param bytes about what it adds to a transaction
    /// @param origin null if it has no adds
    record Due(
            Bytes row,
            Bytes key,
            long revision,
            List<Timer.Add> adds,
            int bytes,
            @Nullable Origin origin) {
        long heapBytes() {
            return Part.KEY_BYTES + 3L * bytes;
        }

        /// Whether a later timer has taken its adds over, by the state of its key's row of [OwedAdds].
        boolean isExtended(KeyState owed) {
            return origin != null
                    && owed.revision() > revision
                    && OwedAdds.of(owed.value()).deadlineMillis() == Timer.deadlineMillis(origin.row());
        }

        boolean hasOwnAdds() {
            return origin != null && origin.row().equals(row);
        }
    }

    /// The row that has a timer's adds: its own, or that of the timer which it extends.
    record Origin(Bytes row, long revision) {}

    /// The numbers that go with the keys of one timer in a transaction's parts.
    private static final int NUMBERS_BYTES = 32;

    final List<Due> timers = new ArrayList<>();
    /// The first row after them, due or not, or null if there is none.
    @Nullable
    Bytes next;

    long heapBytes;

    DueTimers(GroupRows.View rows, Bytes from, long dueMillis, long fullBytes) {
        rows.scan(KEYS, from.array(), (stored, value) -> {
            Bytes row = new Bytes(stored);
            if (!Timer.isRow(row)) {
                return false;
            }
            if (Timer.deadlineMillis(row) > dueMillis || heapBytes >= fullBytes) {
                next = row;
                return false;
            }
            timers.add(read(rows, row, KeyRows.state(row, value)));
            heapBytes += timers.getLast().heapBytes();
            return true;
        });
    }

    private static Due read(GroupRows.View rows, Bytes row, KeyState state) {
        Bytes key = Timer.keyOf(row);
        long extendedMillis = Timer.of(state.value()).extendedMillis();
        Bytes source = extendedMillis == 0 ? row : Timer.row(extendedMillis, key);
        KeyState held = extendedMillis == 0 ? state : KeyRows.state(source, rows.get(KEYS, source.array()));
        // It is gone if a later and shorter extension has ended.
        List<Timer.Add> adds =
                held.revision() == 0 ? List.of() : Timer.of(held.value()).adds();
        int touches = adds.isEmpty() ? 2 : extendedMillis == 0 ? 3 : 4;
        int bytes = touches * row.array().length + held.value().size() + NUMBERS_BYTES * (touches - 1 + adds.size());
        Origin origin = adds.isEmpty() ? null : new Origin(source, held.revision());
        return new Due(row, key, state.revision(), adds, bytes, origin);
    }
}
