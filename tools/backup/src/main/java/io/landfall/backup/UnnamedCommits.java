package io.landfall.backup;

import io.landfall.core.ledger.LedgerRecords;
import io.landfall.core.model.Included;
import io.landfall.core.model.PartState;
import io.landfall.core.model.TransactionOutcome;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/// Counts the commits after a cut whose outcomes expired before any backup copied them. Each took one revision of every
/// collection that it wrote, and a later full backup shows how far those had come. All maps are by collection.
final class UnnamedCommits {
    private record Span(long after, long through) {
        boolean has(long revision) {
            return revision > after && revision <= through;
        }
    }

    private final Map<Integer, Span> spans = new HashMap<>();
    private final SortedMap<Integer, Long> counts = new TreeMap<>();

    /// @param reached by a later backup that has every outcome up to there which had not expired
    void expect(int collection, Included inCut, long reached) {
        Span span = new Span(inCut.through(), reached);
        spans.put(collection, span);
        counts.put(
                collection,
                reached - span.after - inCut.also().stream().filter(span::has).count());
    }

    /// Call once for each that is listed as undone.
    void named(LedgerRecords.Landed undone) {
        for (TransactionOutcome.Share part : undone.outcome().parts()) {
            if (part.partState() instanceof PartState.Committed(long revision)
                    && spans.get(part.collection()) instanceof Span span
                    && span.has(revision)) {
                counts.merge(part.collection(), -1L, Long::sum);
            }
        }
    }

    SortedMap<Integer, Long> counts() {
        counts.values().removeIf(count -> count <= 0);
        return counts;
    }
}
