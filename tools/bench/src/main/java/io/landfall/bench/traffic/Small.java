package io.landfall.bench.traffic;

import io.landfall.bench.traffic.Line.Booking;
import io.landfall.bench.traffic.Line.Part;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/// The smallest transactions, for filling the ledger: each adds 1 to one of 20,000 counters.
public record Small(Arrivals arrivals) implements Workload {
    private static final List<String> COLLECTIONS =
            IntStream.range(0, 20).mapToObj(i -> "small-" + i).toList();
    private static final int KEYS = 1_000;

    @Override
    public Booking next() {
        String id = arrivals.nextId();
        String collection = COLLECTIONS.get(arrivals.random.nextInt(COLLECTIONS.size()));
        Op count = Op.count(Op.Kind.ADD, "n" + arrivals.random.nextInt(KEYS), 1);
        return new Booking(arrivals.nextTime(), id, List.of(new Part(collection, List.of(count))), false);
    }

    @Override
    public String name() {
        return "small";
    }

    @Override
    public List<String> collections() {
        return COLLECTIONS;
    }

    @Override
    public void forEachLoad(Consumer<Load> loader) {}
}
