package io.landfall.replication.health;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The [HealthMonitor]'s verdicts at one moment.
///
/// @param own why this node is shunned, or null
/// @param isCutOff whether so many of its peers are silent that it has no majority among them
/// @param shunned the peers that say they are shunned
/// @param readmittedNanos when each peer last ceased to be
/// @param firstHeardNanos when each peer's present process was first heard
/// @param silentTo for each peer that is silent to this node, all the nodes that find it so
/// @param unheard the peers that have been silent to this node for longer than a pause explains
/// @param behind the peers that have lately said that their loops are behind with their work
public record HealthView(
        @Nullable Symptom own,
        boolean isCutOff,
        Set<Integer> shunned,
        Map<Integer, Long> readmittedNanos,
        Map<Integer, Long> firstHeardNanos,
        Map<Integer, Set<Integer>> silentTo,
        List<Integer> unheard,
        Set<Integer> behind) {
    static final HealthView SOUND =
            new HealthView(null, false, Set.of(), Map.of(), Map.of(), Map.of(), List.of(), Set.of());

    /// Whether it does not answer this node, nor a majority of these voters. They can then elect another leader.
    public boolean isSilentToMost(int node, List<Integer> voters) {
        Set<Integer> finders = silentTo.get(node);
        return finders != null && voters.stream().filter(finders::contains).count() > voters.size() / 2;
    }

    /// Whether the peer's process may have started less than that long ago.
    public boolean isNewerThan(int node, long nanos, long nowNanos) {
        return firstHeardNanos.get(node) instanceof Long at && nowNanos - at < nanos;
    }

    /// Whether the peer is shunned, or was until less than that long ago.
    public boolean wasShunnedWithin(int node, long nanos, long nowNanos) {
        return shunned.contains(node) || (readmittedNanos.get(node) instanceof Long at && nowNanos - at < nanos);
    }
}
