package io.landfall.core.ledger;

import io.landfall.core.directory.Catalog;
import io.landfall.core.model.Closure;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/// The rows of all of an exported ledger's shards. Unlike in a [LedgerShard], an outcome may be replaced.
final class ImportedRows {
    private final ImportedLedger.Table table;
    private int highestGroup;

    ImportedRows(ImportedLedger.Table table) {
        this.table = table;
    }

    void add(Decoder page) {
        while (page.hasMore()) {
            Bytes key = page.bytes();
            byte[] stored = page.array();
            noteGroups(IdRow.of(key, stored));
            table.put(key.array(), stored);
        }
    }

    int highestGroup() {
        return highestGroup;
    }

    @Nullable
    TransactionOutcome outcome(TransactionId id) {
        return get(IdKeys.of(id.bytes())).outcome;
    }

    void forEachLanded(BiConsumer<TransactionId, TransactionOutcome> visitor) {
        table.forEach((key, stored) -> {
            IdRow row = IdRow.of(new Bytes(key), stored);
            if (row.outcome != null && row.outcome.landed() && !IdKeys.isLastingCopy(row.key)) {
                visitor.accept(IdKeys.id(row.key), row.outcome);
            }
        });
    }

    /// 0 if none has landed.
    int landedAttempt(Bytes name) {
        IdRow row = get(IdKeys.of(name));
        return row.outcome != null && row.outcome.landed() ? 1 : row.landedAttempt;
    }

    /// For an outcome that differs from the recorded one only in its revisions.
    void renumber(TransactionId id, TransactionOutcome outcome) {
        IdRow own = get(IdKeys.of(id.bytes()));
        own.outcome = outcome;
        put(own);
    }

    /// Keeps the name's row true to it, and the row of the partial that it repairs.
    void record(TransactionId id, TransactionOutcome outcome, @Nullable BeginRecord begin) {
        IdRow name = get(IdKeys.of(id.name()));
        IdRow own = id.attempt() == 1 ? name : get(IdKeys.of(id.bytes()));
        boolean hadLanded = own.outcome != null && own.outcome.landed();
        own.outcome = outcome;
        if (begin != null) {
            own.fingerprint = begin.header().fingerprint();
            name.request = name.request == 0 ? begin.origin().request() : name.request;
        }
        if (outcome.landed() || hadLanded) {
            name.landedAttempt = outcome.landed() && id.attempt() > 1 ? id.attempt() : 0;
            name.closure = isPartial(own) ? closureBy(id.repairName()) : null;
            name.declined = null;
        }
        if (!outcome.landed() && id.attempt() > 1) {
            name.laterLosses = name.laterLosses.withLater(id.attempt(), outcome);
        }
        put(own);
        put(name);
        if (outcome.landed() != hadLanded && id.repairedName() instanceof Bytes repairedName) {
            close(repairedName, closureBy(id.name()));
        }
    }

    private Closure closureBy(Bytes repairName) {
        int attempt = landedAttempt(repairName);
        return attempt == 0 ? Closure.open() : new Closure.Repaired(attempt);
    }

    /// A retention may have left only the lasting copies of a closed partial's rows.
    private void close(Bytes name, Closure closure) {
        IdRow row = fromLastingCopy(name);
        if (row.closure != null) {
            row.closure = closure;
            put(row);
            if (row.landedAttempt > 1) {
                put(fromLastingCopy(new TransactionId(name, row.landedAttempt).bytes()));
            }
        }
    }

    private IdRow fromLastingCopy(Bytes id) {
        Bytes key = IdKeys.of(id);
        byte[] copy = table.get(IdKeys.lasting(key).array());
        return copy == null || table.get(key.array()) != null ? get(key) : IdRow.of(key, copy);
    }

    /// With the indexes of the partials, which are numbered afresh.
    void read(int shards, RestoredLedger.Rows out) {
        long[] partials = new long[shards + 1];
        table.forEach((key, stored) -> {
            IdRow row = IdRow.of(new Bytes(key), stored);
            TransactionId id = IdKeys.id(row.key);
            int shard = Catalog.shardOf(id.name(), shards);
            if (id.repairedName() instanceof Bytes repaired && closureOf(repaired) instanceof Closure.Open) {
                RestoredShard.reopen(row);
            }
            out.add(shard, key, row.encode());
            if (isPartial(row)
                    && IdKeys.lasting(row.key).equals(row.key)
                    && closureOf(id.name()) instanceof Closure closure) {
                PartialRows.index(
                        id,
                        ++partials[shard],
                        closure instanceof Closure.Open,
                        (indexKey, indexRow) -> out.add(shard, indexKey, indexRow));
            }
        });
    }

    private @Nullable Closure closureOf(Bytes name) {
        return get(IdKeys.lasting(IdKeys.of(name))).closure;
    }

    private static boolean isPartial(IdRow row) {
        return row.outcome != null && row.outcome.kind() == TransactionOutcome.Kind.PARTIAL;
    }

    private IdRow get(Bytes key) {
        byte[] stored = table.get(key.array());
        return stored == null ? new IdRow(key) : IdRow.of(key, stored);
    }

    private void put(IdRow row) {
        noteGroups(row);
        table.put(row.key.array(), row.encode());
        byte[] lasting = IdKeys.lasting(row.key).array();
        if (row.closure != null || isPartial(row) || table.get(lasting) != null) {
            table.put(lasting, row.encode());
        }
    }

    private void noteGroups(IdRow row) {
        if (row.outcome != null) {
            row.outcome.parts().forEach(part -> noteGroup(part.collection()));
        }
        row.laterLosses.listed().forEach(loss -> loss.collections().forEach(this::noteGroup));
    }

    private void noteGroup(int group) {
        highestGroup = Math.max(highestGroup, group);
    }
}
