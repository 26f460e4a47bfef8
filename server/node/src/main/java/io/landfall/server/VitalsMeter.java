package io.landfall.server;

import io.landfall.core.message.ToDirectory.Report.Vitals;
import io.landfall.core.runtime.Metric;
import io.landfall.replication.Groups;
import io.landfall.replication.loop.Loop;
import io.landfall.server.catalog.CatalogCache;
import io.landfall.server.monitoring.MetricsCollector;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/// Gathers the [Vitals] for this node's next report. Call on the first loop.
final class VitalsMeter {
    private final List<Loop> loops;
    private final Groups groups;
    private final CatalogCache catalog;
    private final MetricsCollector meters;
    private final boolean formsConvoys;
    private DoubleSummaryStatistics stolen = new DoubleSummaryStatistics();
    private DoubleSummaryStatistics busiest = new DoubleSummaryStatistics();
    private volatile Map<String, Long> counts = Map.of();
    private Map<String, Long> reportedCounts = Map.of();
    private List<Integer> reportedUnheard = List.of();

    VitalsMeter(List<Loop> loops, Groups groups, CatalogCache catalog, MetricsCollector meters, boolean formsConvoys) {
        this.loops = loops;
        this.groups = groups;
        this.catalog = catalog;
        this.meters = meters;
        this.formsConvoys = formsConvoys;
    }

    /// Call at least once for each report.
    void sample() {
        stolen.accept(loops.getFirst().stolenShare());
        busiest.accept(loops.stream().mapToDouble(Loop::fullness).max().orElseThrow());
        if (formsConvoys) {
            var _ = meters.counts().thenAccept(latest -> counts = latest);
        }
    }

    /// Whether a peer has fallen silent since the last report, or is back.
    boolean hasNews() {
        return !groups.unheard().equals(reportedUnheard);
    }

    /// @param isBehind whether this node has yet to catch up in some group
    Vitals take(int self, boolean isBehind) {
        Map<String, Long> latest = counts;
        reportedUnheard = groups.unheard();
        Vitals vitals = new Vitals(
                loops.size(),
                (int) (100 * stolen.getAverage()),
                (int) (100 * busiest.getAverage()),
                isBehind && formsConvoys
                        ? Stream.concat(reportedUnheard.stream(), Stream.of(self))
                                .toList()
                        : reportedUnheard,
                formsConvoys,
                added(latest, Metric.FUSED),
                added(latest, Metric.UNFUSED),
                catalog.lead().serial());
        reportedCounts = latest;
        stolen = new DoubleSummaryStatistics();
        busiest = new DoubleSummaryStatistics();
        return vitals;
    }

    private int added(Map<String, Long> latest, Metric metric) {
        String name = metric.name().toLowerCase(Locale.ROOT);
        return Math.clamp(latest.getOrDefault(name, 0L) - reportedCounts.getOrDefault(name, 0L), 0, Integer.MAX_VALUE);
    }
}
