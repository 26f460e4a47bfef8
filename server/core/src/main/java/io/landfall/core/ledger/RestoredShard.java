package io.landfall.core.ledger;

import io.landfall.core.model.Closure;
import io.landfall.core.model.Included;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/// Works out the rows of one restored shard, from a backup's rows and then all of its feed.
///
/// What is in the cut stays as it was. After the cut, losses and declines stand, a landing becomes a loss for
/// [Reason#UNDONE], and the closing of a partial is taken back. It holds only the partials, and the undone retries.
public final class RestoredShard {
    private final Included cut;
    private final BiConsumer<byte[], byte[]> rows;
    private final Consumer<LedgerRecords.Landed> undone;

    /// The partials in the cut, and which of them are open at it. These and the undone attempts are by their name's
    /// key.
    private final Map<Bytes, TransactionId> partials = new LinkedHashMap<>();

    private final Set<Bytes> open = new HashSet<>();
    private final Map<Bytes, TransactionOutcome> undoneRetries = new HashMap<>();

    /// @param cut the shard's entries in it
    /// @param rows is given each key and row to load. A later one replaces an earlier one
    public RestoredShard(Included cut, BiConsumer<byte[], byte[]> rows, Consumer<LedgerRecords.Landed> undone) {
        this.cut = cut;
        this.rows = rows;
        this.undone = undone;
    }

    /// Rows that were copied before the cut was asked for.
    public void addRows(Decoder page) {
        while (page.hasMore()) {
            keep(page.bytes(), page.array());
        }
    }

    /// @param after the position before the page's first entry
    public void addFeed(long after, Decoder page) {
        for (long position = after + 1; page.hasMore(); position++) {
            Bytes key = page.bytes();
            byte[] stored = page.array();
            if (key.equals(LedgerRecords.CUT_KEY)) {
                continue;
            }
            if (cut.has(position)) {
                keep(key, stored);
            } else if (!IdKeys.isLastingCopy(key)) {
                correct(IdRow.of(key, stored));
            }
        }
    }

    /// Gives the indexes of the partials, which are numbered afresh.
    public void finish() {
        long position = 0;
        for (Map.Entry<Bytes, TransactionId> partial : partials.entrySet()) {
            PartialRows.index(partial.getValue(), ++position, open.contains(partial.getKey()), rows);
        }
    }

    private void keep(Bytes key, byte[] stored) {
        IdRow row = IdRow.of(key, stored);
        if (row.outcome != null && row.outcome.kind() == TransactionOutcome.Kind.PARTIAL) {
            partials.putIfAbsent(nameOf(key), IdKeys.id(key));
        }
        if (row.closure instanceof Closure.Open) {
            open.add(nameOf(key));
        } else if (row.closure != null) {
            open.remove(nameOf(key));
        }
        rows.accept(key.array(), stored);
    }

    private void correct(IdRow row) {
        TransactionOutcome outcome = row.outcome;
        TransactionOutcome loss = undoneRetries.get(row.key);
        if (outcome != null && outcome.landed()) {
            if (!LedgerRecords.isLanding(row)) {
                return;
            }
            undo(row, outcome);
        } else if (loss != null) {
            row.laterLosses = row.laterLosses.withLater(row.landedAttempt, loss);
            row.landedAttempt = 0;
            row.closure = null;
        } else if (open.contains(row.key)) {
            row.closure = Closure.open();
        }
        rows.accept(row.key.array(), row.encode());
    }

    private void undo(IdRow row, TransactionOutcome landed) {
        TransactionId id = IdKeys.id(row.key);
        undone.accept(new LedgerRecords.Landed(id, landed));
        List<TransactionOutcome.Share> parts = landed.parts().stream()
                .map(part -> new TransactionOutcome.Share(part.collection(), PartState.absent()))
                .toList();
        row.outcome = TransactionOutcome.lost(Reason.UNDONE, parts).stamped(landed.stamp());
        row.closure = null;
        if (id.attempt() > 1) {
            undoneRetries.put(nameOf(row.key), row.outcome);
        }
    }

    private static Bytes nameOf(Bytes key) {
        return IdKeys.of(IdKeys.id(key).name());
    }
}
