package io.landfall.core.ledger;

import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.runtime.OfflineReplica;
import io.landfall.core.wire.Bytes;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// A member's copy of a ledger shard, outside any cluster.
public final class OfflineShard extends OfflineReplica<LedgerReplica> {
    public OfflineShard(int group, GroupRows.View saved) {
        super(
                group,
                context -> new LedgerReplica(context, saved, (_, _) -> {
                    throw new IllegalStateException("a stopped node leads nothing");
                }));
    }

    public Map<Ticket, BeginRecord> open() {
        return replica.open();
    }

    /// @param rows after a [#save]
    public static @Nullable TransactionOutcome outcome(TransactionId id, GroupRows.View rows) {
        Bytes key = IdKeys.of(id.bytes());
        byte[] row = rows.get(GroupRows.Table.KEYS, key.array());
        return row == null ? null : IdRow.of(key, row).outcome;
    }
}
