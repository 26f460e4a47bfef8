package io.landfall.core.directory;

import io.landfall.core.model.TrafficSample;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Draws the transactions of several equal marketplaces, as the benchmark does. Orders and invoices come in pairs,
/// and so do tracking records and holds, which tempts a search to stop too early.
final class MarketTraffic {
    private static final int FAMILIES = 5;

    double crossingShare = 0.1;
    boolean hasNearNames = true;

    private final SplittableRandom random = new SplittableRandom(1);
    private final int firstGroup;
    private final int markets;
    private final int ofAFamily;

    /// @param collections of each marketplace
    MarketTraffic(int firstGroup, int markets, int collections) {
        this.firstGroup = firstGroup;
        this.markets = markets;
        ofAFamily = collections / FAMILIES;
    }

    List<Integer> collectionsOf(int market) {
        return IntStream.range(0, FAMILIES * ofAFamily)
                .mapToObj(i -> firstGroup + market * FAMILIES * ofAFamily + i)
                .toList();
    }

    List<TrafficSample> draw(int count, int weight) {
        return Stream.generate(() -> new TrafficSample(weight, hasNearNames, booking()))
                .limit(count)
                .toList();
    }

    private List<Integer> booking() {
        int own = random.nextInt(markets);
        boolean crosses = markets > 1 && random.nextDouble() < crossingShare;
        int shipper = random.nextInt(ofAFamily);
        int number = random.nextInt(ofAFamily);
        int hot = Math.max(1, ofAFamily / 20);
        int lane = random.nextDouble() < 0.4 ? random.nextInt(hot) : random.nextInt(hot, ofAFamily);
        List<Integer> parts = new ArrayList<>(List.of(
                group(own, 0, shipper),
                group(crosses ? (own + random.nextInt(1, markets)) % markets : own, 1, lane),
                group(own, 2, shipper),
                group(own, 3, number),
                group(own, 4, number),
                group(own, 1, (lane + random.nextInt(1, ofAFamily)) % ofAFamily)));
        return parts.subList(0, random.nextInt(2, 7));
    }

    private int group(int market, int family, int nth) {
        return firstGroup + (market * FAMILIES + family) * ofAFamily + nth;
    }
}
