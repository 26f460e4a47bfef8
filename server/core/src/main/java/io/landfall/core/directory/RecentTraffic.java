package io.landfall.core.directory;

import io.landfall.core.message.ToDirectory;
import io.landfall.core.model.TrafficSample;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/// The nodes' samples of the last few periods. Kept for one term only.
final class RecentTraffic {
    /// Seldom used collections need this many periods to show up.
    private static final int PERIODS_KEPT = 6;

    /// Rates go by fewer, so that a burst does not seem to last.
    private static final int PERIODS_OF_A_RATE = 2;

    /// A sampled transaction.
    ///
    /// @param weight the transactions a second that it stood for
    /// @param rate those that it stands for now. An older one stands for none
    record Use(int[] collections, boolean hasNearName, double weight, double rate) {}

    private record Received(long nanos, List<Use> asFresh, List<Use> asOld) {}

    private final long periodNanos;

    /// The latest first.
    private final Map<Integer, Deque<Received>> byNode = new TreeMap<>();

    RecentTraffic(long periodNanos) {
        this.periodNanos = periodNanos;
    }

    /// @param isCollection a sample that names any other group is left out
    void add(int node, ToDirectory.Traffic traffic, IntPredicate isCollection, long nowNanos) {
        Received received = new Received(nowNanos, new ArrayList<>(), new ArrayList<>());
        for (TrafficSample sample : traffic.samples()) {
            int[] collections = sample.collections().stream()
                    .mapToInt(id -> id)
                    .filter(isCollection)
                    .toArray();
            double weight = 1000.0 * sample.weight() / Math.max(1, traffic.millis());
            if (weight > 0
                    && collections.length > 0
                    && collections.length == sample.collections().size()) {
                received.asFresh.add(new Use(collections, sample.hasNearName(), weight, weight / PERIODS_OF_A_RATE));
                received.asOld.add(new Use(collections, sample.hasNearName(), weight, 0));
            }
        }
        Deque<Received> ofNode = byNode.computeIfAbsent(node, _ -> new ArrayDeque<>());
        ofNode.addFirst(received);
        if (ofNode.size() > PERIODS_KEPT) {
            ofNode.removeLast();
        }
    }

    /// Some of their collections may have been removed since.
    List<Use> uses(long nowNanos) {
        List<Use> uses = new ArrayList<>();
        for (Deque<Received> ofNode : byNode.values()) {
            ofNode.removeIf(each -> nowNanos - each.nanos > PERIODS_KEPT * periodNanos);
            int nth = 0;
            for (Received each : ofNode) {
                // Half a period is slack for a report that is on its way.
                boolean isFresh = nth++ < PERIODS_OF_A_RATE
                        && nowNanos - each.nanos < PERIODS_OF_A_RATE * periodNanos + periodNanos / 2;
                uses.addAll(isFresh ? each.asFresh : each.asOld);
            }
        }
        return uses;
    }
}
