package io.landfall.core.directory;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.directory.Catalog.Node;
import io.landfall.core.message.ToDirectory.Report;
import io.landfall.core.message.ToDirectory.Report.Condition;
import io.landfall.core.message.ToDirectory.Report.Vitals;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// What each node last reported of itself and its machine. Kept for one term only.
///
/// A node's capacity is its loops, less the share of its CPU that its host takes. No move of a leader changes
/// that, which is why a plan that goes by it comes to rest.
final class NodeReports {
    /// Steal wavers from second to second. Its mean forgets nearly all of a value in twice this time.
    private static final double STEAL_MEMORY_MILLIS = SECONDS.toMillis(30);

    private static final int MOST_STOLEN_PERCENT = 95;

    /// @param transactions a second, of those that it coordinates
    private record Sighting(Condition condition, Vitals vitals, double meanStolen, double transactions, double fused) {}

    private final Map<Integer, Sighting> byNode = new HashMap<>();
    private final Sighting unknown;

    /// @param loops how many a node that has not said is taken to have
    NodeReports(int loops) {
        unknown = new Sighting(Condition.SOUND, new Vitals(loops, 0, 0, List.of(), false, 0, 0, 0), 0, 0, 0);
    }

    /// Returns whether it bears on who may lead.
    boolean take(int node, Report report) {
        Sighting before = of(node);
        Vitals vitals = report.vitals() instanceof Vitals told ? told : unknown.vitals;
        int millis = Math.max(1, report.millis());
        double weight = hasReported(node) ? 1 - Math.exp(-millis / STEAL_MEMORY_MILLIS) : 1;
        byNode.put(
                node,
                new Sighting(
                        report.condition(),
                        vitals,
                        before.meanStolen + weight * (stolen(vitals) - before.meanStolen),
                        1000.0 * ((long) vitals.fused() + vitals.unfused()) / millis,
                        1000.0 * vitals.fused() / millis));
        return report.condition().isShunned() != before.condition.isShunned()
                || vitals.formsConvoys() != before.vitals.formsConvoys()
                || !vitals.unheard().equals(before.vitals.unheard());
    }

    boolean hasReported(int node) {
        return byNode.containsKey(node);
    }

    Condition condition(int node) {
        return of(node).condition;
    }

    Vitals vitals(int node) {
        return of(node).vitals;
    }

    /// By the mean steal of about a minute.
    double capacity(int node) {
        return Math.max(1, vitals(node).loops()) * (1 - of(node).meanStolen);
    }

    /// By the latest steal.
    double presentCapacity(int node) {
        return Math.max(1, vitals(node).loops()) * (1 - stolen(vitals(node)));
    }

    /// Whether it has said that it has yet to catch up in some group.
    boolean isBehind(int node) {
        return vitals(node).unheard().contains(node);
    }

    /// Whether most of its cell have said that it does not answer. They know that long before the directory does.
    boolean isMissed(Node node, List<Node> cell) {
        return 2
                        * cell.stream()
                                .filter(peer -> peer.id() != node.id()
                                        && vitals(peer.id()).unheard().contains(node.id()))
                                .count()
                > cell.size();
    }

    /// A second.
    double transactions(List<Node> nodes) {
        return nodes.stream().mapToDouble(node -> of(node.id()).transactions).sum();
    }

    /// How many of those committed in one round.
    double fused(List<Node> nodes) {
        return nodes.stream().mapToDouble(node -> of(node.id()).fused).sum();
    }

    private static double stolen(Vitals vitals) {
        return Math.min(vitals.stolenPercent(), MOST_STOLEN_PERCENT) / 100.0;
    }

    private Sighting of(int node) {
        return byNode.getOrDefault(node, unknown);
    }
}
