package io.landfall.bench.traffic;

import static java.util.Objects.requireNonNull;

import io.landfall.bench.traffic.Line.Booking;
import io.landfall.bench.traffic.Line.Part;
import io.landfall.bench.traffic.Tidewell.Heat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/// Several equally busy [Tidewell]s, each in collections of its own. One booking in ten reserves its first lane in
/// another marketplace. IDs say nothing of a booking's marketplace.
public final class Marketplaces implements Workload {
    public static final int USUAL_COLLECTIONS = 300;

    private static final double CROSSING_SHARE = 0.1;
    private static final int FIRST_LANE = 1;

    private final Arrivals arrivals;
    private final Tidewell tidewell;

    /// For each marketplace, in the order of Tidewell's.
    private final List<List<String>> names;

    private final Map<String, Integer> places = new HashMap<>();

    /// @param collections of all the marketplaces together
    public Marketplaces(Arrivals arrivals, int count, int collections, Op.Kind reservation) {
        if (count < 1 || collections % count != 0) {
            throw new IllegalArgumentException(
                    "--collections must be a multiple of --marketplaces, or of 300 if you leave that out");
        }
        this.arrivals = arrivals;
        tidewell = new Tidewell(arrivals, collections / count, new Heat.Fixed(), reservation);
        tidewell.collections().forEach(name -> places.put(name, places.size()));
        names = IntStream.range(0, count)
                .mapToObj(market -> tidewell.collections().stream()
                        .map(name -> "m" + market + "-" + name)
                        .toList())
                .toList();
    }

    @Override
    public Booking next() {
        Booking booking = tidewell.next();
        int own = arrivals.random.nextInt(names.size());
        boolean crosses = names.size() > 1 && arrivals.random.nextDouble() < CROSSING_SHARE;
        int ofTheLane = crosses ? (own + arrivals.random.nextInt(1, names.size())) % names.size() : own;
        List<Part> parts = new ArrayList<>(booking.parts().size());
        for (Part part : booking.parts()) {
            parts.add(new Part(nameIn(parts.size() == FIRST_LANE ? ofTheLane : own, part.collection()), part.ops()));
        }
        return new Booking(booking.at(), booking.id(), parts, booking.hot());
    }

    private String nameIn(int market, String collection) {
        return names.get(market).get(requireNonNull(places.get(collection)));
    }

    @Override
    public void forEachLoad(Consumer<Load> loader) {
        tidewell.forEachLoad(load -> {
            for (int market = 0; market < names.size(); market++) {
                loader.accept(new Load(nameIn(market, load.collection()), load.key(), load.isInteger(), load.amount()));
            }
        });
    }

    @Override
    public String name() {
        return names.size() + "-marketplaces-" + tidewell.name();
    }

    @Override
    public List<String> collections() {
        return names.stream().flatMap(List::stream).toList();
    }

    @Override
    public List<String> prefixesThatMatter(String collection) {
        return tidewell.prefixesThatMatter(collection);
    }
}
