package io.landfall.core.ledger;

import io.landfall.core.model.PartState;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.wire.Bytes;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// A set of transactions that have landed, which may hold a whole ledger. No two share a revision of a collection, so
/// one that wrote anything takes a bit.
final class LandingSet {
    private static final int REVISIONS_IN_A_BLOCK = 1 << 14;

    private record Block(int collection, long number) {}

    private record Place(Block block, int bit) {}

    private final Map<Block, BitSet> writers = new HashMap<>();
    private final Set<Bytes> others = new HashSet<>();

    void add(Bytes key, TransactionOutcome landed) {
        if (placeOf(landed) instanceof Place place) {
            writers.computeIfAbsent(place.block, _ -> new BitSet()).set(place.bit);
        } else {
            others.add(key);
        }
    }

    boolean contains(Bytes key, TransactionOutcome landed) {
        return placeOf(landed) instanceof Place place
                ? writers.get(place.block) instanceof BitSet bits && bits.get(place.bit)
                : others.contains(key);
    }

    private static @Nullable Place placeOf(TransactionOutcome landed) {
        for (TransactionOutcome.Share part : landed.parts()) {
            long revision = switch (part.partState()) {
                case PartState.Committed committed -> committed.revision();
                case PartState.Unknown unknown -> unknown.recordedRevision();
                default -> 0;
            };
            if (revision > 0) {
                return new Place(new Block(part.collection(), revision / REVISIONS_IN_A_BLOCK), (int)
                        (revision % REVISIONS_IN_A_BLOCK));
            }
        }
        return null;
    }
}
