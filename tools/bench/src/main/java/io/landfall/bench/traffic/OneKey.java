package io.landfall.bench.traffic;

import io.landfall.bench.traffic.Line.Booking;
import io.landfall.bench.traffic.Line.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/// Every booking takes one unit from the same stock. If `withOrder`, it also inserts an order in a second collection.
public record OneKey(String name, Arrivals arrivals, Op.Kind kind, long stock, boolean withOrder) implements Workload {
    public static final String COLLECTION = "one-key";
    public static final String KEY = "stock";
    private static final String ORDERS = "one-key-orders";

    @Override
    public Booking next() {
        String id = arrivals.nextId();
        List<Part> parts = new ArrayList<>(2);
        parts.add(new Part(COLLECTION, List.of(Op.take(kind, KEY, 1))));
        if (withOrder) {
            parts.add(new Part(ORDERS, List.of(Op.insert("order/" + id, 200))));
        }
        return new Booking(arrivals.nextTime(), id, parts, true);
    }

    @Override
    public List<String> collections() {
        return withOrder ? List.of(COLLECTION, ORDERS) : List.of(COLLECTION);
    }

    @Override
    public void forEachLoad(Consumer<Load> loader) {
        loader.accept(new Load(COLLECTION, KEY, true, stock));
    }

    @Override
    public List<String> prefixesThatMatter(String collection) {
        return List.of();
    }
}
