package io.landfall.bench.traffic;

import io.landfall.bench.traffic.Line.Booking;
import io.landfall.bench.traffic.Line.Part;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/// Every booking reads and then writes one of a few counters in each of 2 to 6 of the same six collections, in a
/// random order.
public record Crossing(Arrivals arrivals, int keys) implements Workload {
    private static final List<String> COLLECTIONS =
            IntStream.range(0, 6).mapToObj(n -> "crossing-" + n).toList();

    @Override
    public Booking next() {
        List<String> order = new ArrayList<>(COLLECTIONS);
        Collections.shuffle(order, arrivals.random);
        List<Part> parts = order.stream()
                .limit(arrivals.random.nextInt(2, 7))
                .map(collection -> new Part(
                        collection, List.of(Op.count(Op.Kind.RMW, "counter/" + arrivals.random.nextInt(keys), 1))))
                .toList();
        return new Booking(arrivals.nextTime(), arrivals.nextId(), parts, true);
    }

    @Override
    public String name() {
        return "crossing";
    }

    @Override
    public List<String> collections() {
        return COLLECTIONS;
    }

    @Override
    public void forEachLoad(Consumer<Load> loader) {}
}
