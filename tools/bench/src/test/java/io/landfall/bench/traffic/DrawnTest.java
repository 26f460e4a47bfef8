package io.landfall.bench.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.landfall.bench.traffic.Line.Booking;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DrawnTest {
    private static final Shape PLAIN = Shape.draw(1)
            .with(Map.of(
                    "records", "10000",
                    "counters", "10000",
                    "burst_factor", "1",
                    "heat_moves_every", "0",
                    "resend_share", "0",
                    "sale_share", "0"));

    @Test
    void aSeedFixesTheWholeWorkload() {
        assertThat(Shape.draw(7)).isEqualTo(Shape.draw(7)).isNotEqualTo(Shape.draw(8));
        assertThat(lines(Shape.draw(7), 1_000)).isEqualTo(lines(Shape.draw(7), 1_000));
    }

    @Test
    void everySeedGivesLinesInOrderThatWriteNoKeyTwice() {
        LongStream.range(0, 40).mapToObj(Shape::draw).forEach(shape -> {
            List<Line> lines = lines(shape, 3_000);
            assertThat(lines).extracting(Line::at).isSorted();
            bookings(lines)
                    .forEach(booking -> assertThat(booking.parts().stream()
                                    .flatMap(part -> part.ops().stream()
                                            .filter(Op::writes)
                                            .map(op -> part.collection() + op.key())))
                            .doesNotHaveDuplicates());
        });
    }

    @Test
    void burstsRaiseTheRateAndLeaveItsMean() {
        Shape bursty = PLAIN.with(
                Map.of("burst_factor", "3", "burst_every", "4", "burst_length", "1", "reads_per_booking", "0"));
        List<Line> lines = lines(bursty, 40_000);

        assertThat(lines.getLast().at()).isCloseTo(40, withinPercentage(2));
        assertThat(lines.stream().filter(line -> line.at() % 4 >= 3).count()).isCloseTo(20_000, withinPercentage(3));
    }

    @Test
    void theArithmeticNamesTheKeysThatTheTrafficSaturates() {
        Shape skewed = PLAIN.with(Map.of(
                "collections", "10", "collection_skew", "1", "counter_skew", "1.2", "rmws", "5", "rewrites", "0"));
        Demand demand = new Demand(skewed, 20_000);
        List<Booking> second = bookings(Stream.generate(new Drawn(new Arrivals(20_000, 5), demand)::next)
                        .takeWhile(line -> line.at() < 1)
                        .toList())
                .toList();
        Map<String, Long> turns = new HashMap<>();
        second.forEach(booking -> turnsOf(booking).forEach(key -> turns.merge(key, 1L, Long::sum)));

        assertThat(demand.summary().mostTurns().turns())
                .isCloseTo(turns.values().stream().max(Long::compare).orElseThrow(), withinPercentage(10));
        assertThat(second)
                .filteredOn(Booking::hot)
                .isNotEmpty()
                .allMatch(booking -> booking.parts().stream()
                        .anyMatch(part -> part.ops().stream()
                                .anyMatch(op -> turns.getOrDefault(part.collection() + op.key(), 0L) > 350)));
        assertThat(second)
                .filteredOn(booking -> !booking.hot())
                .allMatch(booking -> turnsOf(booking).allMatch(key -> turns.getOrDefault(key, 0L) < 550));
    }

    private static Stream<String> turnsOf(Booking booking) {
        return booking.parts().stream()
                .flatMap(part -> part.ops().stream()
                        .filter(op -> op.kind() == Op.Kind.RMW)
                        .map(op -> part.collection() + op.key()));
    }

    private static List<Line> lines(Shape shape, int count) {
        return Stream.generate(new Drawn(shape, new Arrivals(1_000, 3), 1_000, (_, _) -> false)::next)
                .limit(count)
                .toList();
    }

    private static Stream<Booking> bookings(List<Line> lines) {
        return lines.stream().filter(Booking.class::isInstance).map(Booking.class::cast);
    }
}
