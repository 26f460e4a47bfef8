package io.landfall.bench.traffic;

import io.landfall.bench.traffic.Line.Booking;
import io.landfall.bench.traffic.Line.Part;
import java.util.List;
import java.util.function.Consumer;

/// Every booking reads and then writes one of a million keys, all in one collection.
public record OneCollection(Arrivals arrivals) implements Workload {
    private static final String COLLECTION = "one-collection";
    private static final int KEYS = 1_000_000;
    private static final long STOCK = 1_000_000_000;

    @Override
    public Booking next() {
        Op take = Op.take(Op.Kind.RMW, "item/" + arrivals.random.nextInt(KEYS), 1);
        return new Booking(arrivals.nextTime(), arrivals.nextId(), List.of(new Part(COLLECTION, List.of(take))), true);
    }

    @Override
    public String name() {
        return COLLECTION;
    }

    @Override
    public List<String> collections() {
        return List.of(COLLECTION);
    }

    @Override
    public void forEachLoad(Consumer<Load> loader) {
        for (int key = 0; key < KEYS; key++) {
            loader.accept(new Load(COLLECTION, "item/" + key, true, STOCK));
        }
    }

    @Override
    public List<String> prefixesThatMatter(String collection) {
        return List.of();
    }
}
