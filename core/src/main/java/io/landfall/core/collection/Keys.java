package io.landfall.core.collection;

import static java.util.Objects.requireNonNull;

import io.landfall.core.group.PageBudget;
import io.landfall.core.group.Rows;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.Change;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A collection's present values, one row of [Rows.Table#KEYS] for each key that exists.
///
/// These rows are rewritten as the store compacts, and [History] never is. So the row of a large value holds only its
/// revision, which is all that a check needs, and a read finds the rest in the history. Once the history is
/// to be pruned, that no longer pays: new values stay in their keys' rows, and [Pruning] brings the old ones there.
final class Keys {
    private static final int LARGEST_INLINE_BYTES = 48;
    /// A leader loads no more of a row than this, which is more than an integer's row can be. So the memory that a
    /// request needs follows from the number of its keys, whatever they hold.
    static final int HEAD_BYTES = 512;

    /// Stands in for a large value. Like it, it is not an integer.
    private static final Value ELSEWHERE = new Value.Binary(Bytes.EMPTY);

    private Keys() {}

    static void save(Change change, boolean historyIsPruned, Rows.Writer rows) {
        Encoder row = new Encoder(256);
        for (Change.Write write : change.writes()) {
            if (write.value() instanceof Value.Absent) {
                rows.delete(Rows.Table.KEYS, write.key().array());
            } else {
                if (historyIsPruned || write.value().size() <= LARGEST_INLINE_BYTES) {
                    change.state(write).write(row.clear());
                } else {
                    row.clear().number(change.revision());
                }
                rows.put(Rows.Table.KEYS, write.key().array(), row.toArray());
            }
        }
    }

    /// Puts in their keys' rows those of the change's values that are current, and only in the history. Says how many.
    static int bringHome(Change change, Rows.View rows, Rows.Writer writer) {
        int moved = 0;
        for (Change.Write write : change.writes()) {
            if (write.value().size() > LARGEST_INLINE_BYTES) {
                KeyState now = state(rows.get(Rows.Table.KEYS, write.key().array()));
                if (now.revision() == change.revision() && isElsewhere(now)) {
                    Encoder row = new Encoder();
                    change.state(write).write(row);
                    writer.put(Rows.Table.KEYS, write.key().array(), row.toArray());
                    moved++;
                }
            }
        }
        return moved;
    }

    static KeyState state(byte @Nullable [] row) {
        if (row == null) {
            return KeyState.ABSENT;
        }
        Decoder in = new Decoder(row);
        long revision = in.number();
        return in.hasMore()
                ? new KeyState(revision, in.bytes(), Value.read(in))
                : new KeyState(revision, Bytes.EMPTY, ELSEWHERE);
    }

    /// As [#state], for a row that may have been cut at [#HEAD_BYTES].
    static KeyState stateOfHead(byte @Nullable [] row) {
        return row == null || row.length < HEAD_BYTES
                ? state(row)
                : new KeyState(new Decoder(row).number(), Bytes.EMPTY, ELSEWHERE);
    }

    /// Whether the state lacks its value and its transaction, which [LargeValues] can find.
    static boolean isElsewhere(KeyState state) {
        return state.revision() > 0 && state.transaction().isEmpty();
    }

    static ToGateway.Page scan(Rows.View rows, ToCollection.Scan request) {
        List<Bytes> keys = new ArrayList<>();
        List<KeyState> states = new ArrayList<>();
        LargeValues large = new LargeValues(rows);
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
            states.add(requireNonNull(large.complete(key, state(row))));
            budget.spend(stored.length + states.getLast().size());
            return true;
        });
        Bytes next = keys.size() > states.size() ? keys.removeLast() : Bytes.EMPTY;
        return new ToGateway.Page(keys, new ToGateway.KeyStates(History.revision(rows), states), next);
    }
}
