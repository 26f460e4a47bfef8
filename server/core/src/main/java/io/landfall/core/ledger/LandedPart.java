package io.landfall.core.ledger;

import io.landfall.core.model.PartState;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;

/// What a collection's writers and the ledger's outcomes both say, so that an export of either can be checked against
/// the other.
///
/// @param revision 0 in an outcome if the part only checked, or if nobody knows
public record LandedPart(TransactionId id, int collection, long revision) {
    /// @param page of [io.landfall.core.collection.OfflineCollection#writers]
    /// @param unlisted is told of a revision up to which the page lacks some
    public static void readWriters(int collection, Decoder page, Consumer<LandedPart> visitor, LongConsumer unlisted) {
        while (page.hasMore()) {
            long revision = page.number();
            Bytes id = page.bytes();
            if (id.isEmpty()) {
                unlisted.accept(revision);
            } else {
                visitor.accept(new LandedPart(TransactionId.parse(id), collection, revision));
            }
        }
    }

    /// @param page of [OfflineShard#pages]
    /// @param visitor is also given the term in which the outcome was recorded
    public static void readOutcomes(Decoder page, ObjIntConsumer<List<LandedPart>> visitor) {
        while (page.hasMore()) {
            IdRow row = IdRow.of(page.bytes(), page.array());
            if (row.outcome != null && row.outcome.landed()) {
                List<LandedPart> parts = new ArrayList<>();
                for (TransactionOutcome.Share part : row.outcome.parts()) {
                    if (part.partState() instanceof PartState.Committed(long revision)) {
                        parts.add(new LandedPart(IdKeys.id(row.key), part.collection(), revision));
                    }
                }
                visitor.accept(parts, row.term);
            }
        }
    }

    /// Whether a shard with that horizon may have forgotten its outcome.
    public boolean mayHaveExpired(long horizonMillis) {
        return IdKeys.expiryMillis(IdKeys.of(id.name()), true) < horizonMillis;
    }
}
