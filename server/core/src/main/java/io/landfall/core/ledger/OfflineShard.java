package io.landfall.core.ledger;

import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToGroup;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.runtime.OfflineReplica;
import io.landfall.core.runtime.RowSweep;
import io.landfall.core.runtime.SizeLimits;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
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

    public static byte[] encode(BeginRecord begin) {
        Encoder out = new Encoder();
        begin.write(out);
        return out.toArray();
    }

    public static BeginRecord decode(byte[] encoded) {
        return BeginRecord.read(new Decoder(encoded));
    }

    public long horizonMillis() {
        return replica.expired().horizonMillis();
    }

    /// Removes what its log says is erased or forgotten, as a running member does in its own time.
    /// Call after a [#save].
    ///
    /// @param rewriter runs one step as one write
    public void finishSweeps(Function<BiFunction<GroupRows.View, GroupRows.Writer, Bytes>, Bytes> rewriter) {
        if (replica.restore().isUnfinished()) {
            return; // Its indexes may name rows that have yet to be loaded.
        }
        for (RowSweep.Step sweep : replica.unfinishedSweeps()) {
            Bytes next = Bytes.EMPTY;
            do {
                Bytes from = next;
                next = rewriter.apply(
                        (saved, writer) -> sweep.run(saved, writer, from).next());
            } while (!next.isEmpty());
        }
    }

    /// Gives its rows as [LedgerRecords].
    ///
    /// @param rows after a [#save]
    public static void pages(GroupRows.View rows, Consumer<byte[]> visitor) {
        Bytes next = Bytes.EMPTY;
        do {
            var page =
                    (ToGateway.Records) LedgerRecords.rows(rows, new ToGroup.CopyRows(next, false), SizeLimits.USUAL);
            visitor.accept(page.records());
            next = page.next();
        } while (!next.isEmpty());
    }

    /// @param rows after a [#save]
    public static @Nullable TransactionOutcome outcome(TransactionId id, GroupRows.View rows) {
        Bytes key = IdKeys.of(id.bytes());
        byte[] row = rows.get(GroupRows.Table.KEYS, key.array());
        return row == null ? null : IdRow.of(key, row).outcome;
    }
}
