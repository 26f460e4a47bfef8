package io.landfall.core.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.message.ToDirectory;
import io.landfall.core.model.TrafficSample;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/// The nodes' samples of about the last minute, in *stretches* of two periods, of which number 0 is the latest. A new
/// term is sent them again.
final class RecentTraffic {
    private static final int PERIODS_OF_A_STRETCH = 2;
    static final int STRETCHES = ToDirectory.Traffic.PERIODS_KEPT / PERIODS_OF_A_STRETCH;

    /// Seldom used collections need this many stretches to show up.
    private static final int STRETCHES_SEARCHED = 3;

    /// A sampled transaction.
    ///
    /// @param weight the transactions a second that it stood for
    /// @param rate those that it stands for now. An older one stands for none
    record Use(int[] collections, boolean hasNearName, double weight, double rate) {}

    private record Received(List<Use> asFresh, List<Use> asOld) {}

    private final long periodNanos;

    /// By node, and then by when each ended.
    private final Map<Integer, NavigableMap<Long, Received>> byNode = new TreeMap<>();

    RecentTraffic(long periodNanos) {
        this.periodNanos = periodNanos;
    }

    /// Harmless to repeat.
    ///
    /// @param isCollection a sample that names any other group is left out
    void add(int node, ToDirectory.Traffic traffic, IntPredicate isCollection, long nowNanos) {
        NavigableMap<Long, Received> ofNode = byNode.computeIfAbsent(node, _ -> new TreeMap<>());
        long endNanos = nowNanos - MILLISECONDS.toNanos(traffic.ageMillis());
        if (!ofNode.subMap(endNanos - periodNanos / 2, endNanos + periodNanos / 2)
                .isEmpty()) {
            return;
        }
        Received received = new Received(new ArrayList<>(), new ArrayList<>());
        for (TrafficSample sample : traffic.samples()) {
            int[] collections = sample.collections().stream()
                    .mapToInt(id -> id)
                    .filter(isCollection)
                    .toArray();
            double weight = 1000.0 * sample.weight() / Math.max(1, traffic.millis());
            if (weight > 0
                    && collections.length > 0
                    && collections.length == sample.collections().size()) {
                received.asFresh.add(new Use(collections, sample.hasNearName(), weight, weight / PERIODS_OF_A_STRETCH));
                received.asOld.add(new Use(collections, sample.hasNearName(), weight, 0));
            }
        }
        ofNode.put(endNanos, received);
        ofNode.headMap(nowNanos - (ToDirectory.Traffic.PERIODS_KEPT + 1) * periodNanos)
                .clear();
    }

    /// Of the latest stretches. Some of their collections may have been removed since.
    List<Use> uses(long nowNanos) {
        List<Use> uses = new ArrayList<>();
        for (int stretch = 0; stretch < STRETCHES_SEARCHED; stretch++) {
            for (Received each : in(stretch, nowNanos)) {
                uses.addAll(stretch == 0 ? each.asFresh : each.asOld);
            }
        }
        return uses;
    }

    /// With the rates that they stood for then.
    List<Use> usesIn(int stretch, long nowNanos) {
        return in(stretch, nowNanos).stream()
                .flatMap(each -> each.asFresh.stream())
                .toList();
    }

    /// By stretch and collection: the transactions with near names a second, each shared among its parts.
    double[][] nearRates(int groups, long nowNanos) {
        double[][] rates = new double[STRETCHES][groups];
        for (int stretch = 0; stretch < STRETCHES; stretch++) {
            for (Received each : in(stretch, nowNanos)) {
                for (Use use : each.asFresh) {
                    for (int collection : use.collections) {
                        rates[stretch][collection] += use.hasNearName ? use.rate / use.collections.length : 0;
                    }
                }
            }
        }
        return rates;
    }

    /// Each node's are counted back from its latest, if that is recent, so that a stretch has two of them whenever
    /// in the period it is asked for.
    private List<Received> in(int stretch, long nowNanos) {
        List<Received> found = new ArrayList<>();
        long lengthNanos = PERIODS_OF_A_STRETCH * periodNanos;
        for (NavigableMap<Long, Received> ofNode : byNode.values()) {
            long latestNanos = ofNode.isEmpty() ? nowNanos : Math.max(ofNode.lastKey(), nowNanos - periodNanos * 5 / 4);
            long untilNanos = latestNanos + periodNanos / 2 - stretch * lengthNanos;
            found.addAll(ofNode.subMap(untilNanos - lengthNanos, untilNanos).values());
        }
        return found;
    }
}
