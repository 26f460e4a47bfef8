package io.landfall.backup;

import io.landfall.core.ledger.LedgerRecords;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/// Visits the transactions that have landed since each full backup began, in the order in which they were copied. One
/// that landed while two chains were being written is visited once.
public final class BackedUpLandings {
    private final Consumer<LandedTransaction> visitor;

    /// By shard, the last position of its feed that has been read.
    private final Map<Integer, Long> reached = new HashMap<>();

    public BackedUpLandings(Consumer<LandedTransaction> visitor) {
        this.visitor = visitor;
    }

    /// Call for each chain, from the oldest on.
    public void read(Chain chain) {
        Map<Integer, Long> known = chain.manifest.overlaps ? Map.copyOf(reached) : Map.of();
        chain.forEachEntry(chain.bytes(), _ -> true, (shard, position, entry) -> {
            reached.put(shard, position);
            if (entry instanceof LedgerRecords.Landed landed && position > known.getOrDefault(shard, 0L)) {
                visitor.accept(LandedTransaction.of(landed, chain.manifest::nameOf));
            }
        });
    }
}
