package io.landfall.core.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.landfall.core.directory.Communities.Community;
import io.landfall.core.message.ToDirectory;
import io.landfall.core.model.TrafficSample;
import io.landfall.core.runtime.TrafficSampler;
import io.landfall.core.wire.Bytes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommunitiesTest {
    @ParameterizedTest
    @CsvSource({"1, 300", "2, 300", "3, 20", "10, 300", "100, 30"})
    void eachMarketplaceIsOneCommunityInEverySample(int markets, int collections) {
        MarketTraffic traffic = new MarketTraffic(0, markets, collections);
        for (int sample = 0; sample < 4; sample++) {
            assertThat(find(traffic.draw(30_000, 1), markets * collections))
                    .map(Community::collections)
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(0, markets)
                            .mapToObj(traffic::collectionsOf)
                            .toList());
        }
    }

    @Test
    void marketplacesWhoseBookingsMostlyCrossAreOne() {
        MarketTraffic traffic = new MarketTraffic(0, 4, 50);
        traffic.crossingShare = 0.6;
        assertThat(find(traffic.draw(30_000, 1), 200)).hasSize(1);
    }

    @Test
    void aCollectionThatIsMostlyUsedAloneStaysAlone() {
        List<TrafficSample> samples = List.of(
                new TrafficSample(90, true, List.of(0)),
                new TrafficSample(10, true, List.of(0, 1)),
                new TrafficSample(200, false, List.of(1, 2)));

        assertThat(find(samples, 4))
                .containsExactly(new Community(List.of(1, 2), 102.5, 2.5), new Community(List.of(0), 47.5, 47.5));
    }

    @Test
    void aSampleIsBoundedAndFairToTenantsThatTakeTurns() {
        TrafficSampler sampler = new TrafficSampler();
        sampler.saw(Bytes.of("early"), List.of(7));
        assertThat(sampler.take(1_000))
                .as("nothing is sampled until it is asked for")
                .isEmpty();
        Bytes near = Bytes.of("booking-0194f3a2-7c11-7d02-9a41-5be07c31d4fe");
        for (int i = 0; i < 1_000_000; i++) {
            sampler.saw(i % 2 == 0 ? near : Bytes.of("booking-cafe"), List.of(i % 2));
        }

        List<TrafficSample> samples = sampler.take(1_000);

        assertThat(samples).hasSizeBetween(400, 1_000);
        assertThat(samples)
                .allMatch(each -> each.hasNearName() == each.collections().contains(0));
        for (boolean isNear : List.of(true, false)) {
            assertThat(samples.stream()
                            .filter(each -> each.hasNearName() == isNear)
                            .mapToInt(TrafficSample::weight)
                            .sum())
                    .isCloseTo(500_000, withinPercentage(15));
        }
    }

    private static List<Community> find(List<TrafficSample> samples, int groups) {
        RecentTraffic recent = new RecentTraffic(1_000_000_000);
        recent.add(0, new ToDirectory.Traffic(0, 1_000, samples), _ -> true, 0);
        return Communities.of(recent.uses(0), groups);
    }
}
