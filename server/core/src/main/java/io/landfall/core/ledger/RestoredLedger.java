package io.landfall.core.ledger;

import io.landfall.core.model.Cut;
import io.landfall.core.model.Erasure;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.wire.Bytes;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// One reading of a backup's ledger, by a [RestoredShard] for each shard.
///
/// A restore reads it twice, since a name's row must list attempts whose own rows come after it. The first reading,
/// the *survey*, only finds those.
public final class RestoredLedger {
    public interface Rows {
        /// A later row with the same key replaces an earlier one.
        void add(int shard, byte[] key, byte[] row);
    }

    /// Whether each copy of a partial that an erasure has taken from says so.
    final boolean hasMarks;

    private final Cut cut;
    private final boolean repeatsRows;
    private final Consumer<LedgerRecords.Landed> listing;
    private final List<RestoredShard> shards;
    private final LandingSet kept = new LandingSet();
    private final LandingSet undone = new LandingSet();
    private final Set<Bytes> reopenedAfterAnErasure = new TreeSet<>();
    private int highestGroup;

    private RestoredLedger(
            Cut cut,
            boolean repeatsRows,
            boolean hasMarks,
            @Nullable RestoredLedger survey,
            Rows rows,
            Consumer<LedgerRecords.Landed> listing) {
        this.cut = cut;
        this.hasMarks = hasMarks;
        this.repeatsRows = repeatsRows;
        this.listing = listing;
        shards = IntStream.rangeClosed(1, cut.feeds().size())
                .mapToObj(shard -> new RestoredShard(
                        this,
                        cut.feedOf(shard),
                        survey == null ? null : survey.shard(shard),
                        (key, row) -> rows.add(shard, key, row)))
                .toList();
    }

    /// @param repeatsRows whether later full backups are read too
    public static RestoredLedger survey(Cut cut, boolean repeatsRows, boolean hasMarks) {
        return new RestoredLedger(cut, repeatsRows, hasMarks, null, (_, _, _) -> {}, _ -> {});
    }

    /// Begins a reading of the same pages as this survey has been given.
    ///
    /// @param undoneOnce is given each transaction that landed after the cut
    public RestoredLedger again(Rows rows, Consumer<LedgerRecords.Landed> undoneOnce) {
        return new RestoredLedger(cut, repeatsRows, hasMarks, this, rows, undoneOnce);
    }

    public RestoredShard shard(int group) {
        return shards.get(group - 1);
    }

    public void finish() {
        shards.forEach(RestoredShard::finish);
    }

    /// Those in the cut.
    public List<Erasure> erasures() {
        return shards.stream().flatMap(shard -> shard.erasures().stream()).toList();
    }

    /// The highest that a row from after the cut names.
    public int highestGroup() {
        return highestGroup;
    }

    /// The names of the partials that are open at the cut, and lack their contexts or actions. Empty for a survey.
    public List<Bytes> reopenedAfterAnErasure() {
        return List.copyOf(reopenedAfterAnErasure);
    }

    void reopenedAfterAnErasure(TransactionId partial) {
        reopenedAfterAnErasure.add(partial.name());
    }

    void named(int group) {
        highestGroup = Math.max(highestGroup, group);
    }

    void keep(Bytes key, TransactionOutcome landed) {
        remember(kept, key, landed);
    }

    boolean isKept(Bytes key, TransactionOutcome landed) {
        return kept.contains(key, landed);
    }

    void undo(Bytes key, TransactionOutcome landed) {
        if (!undone.contains(key, landed)) {
            remember(undone, key, landed);
            listing.accept(new LedgerRecords.Landed(IdKeys.id(key), landed));
        }
    }

    /// Within one full backup, a landing is met again only when its partial is closed.
    private void remember(LandingSet set, Bytes key, TransactionOutcome landed) {
        if (repeatsRows || landed.kind() == TransactionOutcome.Kind.PARTIAL) {
            set.add(key, landed);
        }
    }
}
