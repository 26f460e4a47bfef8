package io.landfall.backup;

import com.google.common.hash.Hashing;
import io.landfall.core.collection.CollectionRecords;
import io.landfall.core.ledger.LedgerRecords;
import io.landfall.core.model.Change;
import io.landfall.core.model.Cut;
import io.landfall.core.model.Included;
import io.landfall.core.model.PartState;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import java.util.Map;
import java.util.TreeMap;

/// Looks in a chain that has no [Anchor]s for the traces of two faults of the release that wrote it: it could join two
/// histories, and a restored cluster's cuts could lag. Neither always leaves a trace.
final class EarlyChainCheck {
    private final Extent extent;
    private final Chain chain;
    private final Cut cut;
    private final Map<Integer, Long> starts;

    private long previousNumber;
    private long previousPosition;
    /// The last cut before the first that does not follow its predecessor, or 0.
    private long lastBeforeJump;
    private boolean followsJump;
    private boolean lags;

    EarlyChainCheck(Extent extent, Cut cut) {
        this.extent = extent;
        this.cut = cut;
        chain = extent.chain();
        starts = extent.starts();
        chain.forEachEntry(extent.bytes(), shard -> shard == Cut.DRIVER, (_, position, entry) -> {
            if (entry instanceof LedgerRecords.CutKept(Cut kept)) {
                follow(kept, position);
            }
        });
    }

    /// A cut is taken after the one before it was logged, and one that can be restored after the rows were read.
    private void follow(Cut kept, long position) {
        if (lastBeforeJump == 0 && kept.number() != previousNumber + 1) {
            lastBeforeJump = previousNumber;
        }
        if (kept.equals(cut)) {
            followsJump = lastBeforeJump > 0;
            lags = cut.feedOf(Cut.DRIVER).through() < previousPosition;
            for (int shard = 1; shard <= chain.ledgerShards(); shard++) {
                lags |= cut.feedOf(shard).through() < starts.getOrDefault(shard, 0L);
            }
        }
        previousNumber = kept.number();
        previousPosition = position;
    }

    /// Whether the cut lacks entries that were logged before it was taken.
    boolean lags() {
        return lags;
    }

    /// @param revisions by collection, those in the cut
    void requireOneHistory(Map<Integer, Included> revisions) {
        if (followsJump) {
            throw BackupException.damaged(
                    chain,
                    "joins two histories after cut " + lastBeforeJump + ", so it can restore only the cuts up to that");
        }
        differences(revisions).forEach((group, difference) -> {
            if (difference != 0) {
                throw BackupException.damaged(
                        chain,
                        "has outcomes in cut " + cut.number() + " that disagree with the changes of '"
                                + chain.manifest.collection(group).getName()
                                + "', since it joins two histories or that cut is torn; an earlier cut may restore");
            }
        });
    }

    /// By collection, a sum over the cut's outcomes less the same over its changes. Each revision has one of each.
    private Map<Integer, Long> differences(Map<Integer, Included> revisions) {
        Map<Integer, Long> sums = new TreeMap<>();
        chain.forEachEntry(extent.bytes(), _ -> true, (shard, position, entry) -> {
            if (entry instanceof LedgerRecords.Landed landed
                    && cut.feedOf(shard).has(position)) {
                for (TransactionOutcome.Share part : landed.outcome().parts()) {
                    if (part.partState() instanceof PartState.Committed(long revision)
                            && revision > starts.getOrDefault(part.collection(), 0L)) {
                        sums.merge(part.collection(), hash(landed.id().bytes(), revision), Long::sum);
                    }
                }
            }
        });
        chain.read(extent.bytes(), frame -> frame.isLog() && frame.group() > chain.ledgerShards(), (frame, page) -> {
            Included inCut = revisions.get(frame.group());
            for (Decoder in = new Decoder(page); inCut != null && in.hasMore(); ) {
                Change change = CollectionRecords.readChange(in);
                if (inCut.has(change.revision())) {
                    sums.merge(frame.group(), -hash(change.transaction(), change.revision()), Long::sum);
                }
            }
        });
        return sums;
    }

    private static long hash(Bytes id, long revision) {
        return Hashing.farmHashFingerprint64()
                .newHasher()
                .putBytes(id.array())
                .putLong(revision)
                .hash()
                .asLong();
    }
}
