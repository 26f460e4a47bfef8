package io.landfall.bench.traffic;

import io.landfall.bench.traffic.Line.Booking;
import io.landfall.bench.traffic.Line.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/// The freight marketplace. A booking writes the first 2 to 6 of: an order, a lane's capacity, an invoice with the
/// shipper's balance, a tracking record, a hold, and a second lane's capacity.
public final class Tidewell implements Workload {
    public sealed interface Heat {
        /// No hot collections, and no lane more popular than another.
        record None() implements Heat {}

        /// 40% of bookings reserve in the hottest 1% of collections.
        record Fixed() implements Heat {}

        /// The same, but other collections become the hot ones every so often.
        record Moving(double everySeconds) implements Heat {}

        /// 40% of all parts go to three collections: the first of orders, of capacity and of invoices.
        record ThreeCollections() implements Heat {}
    }

    private enum Family {
        ORDERS,
        CAPACITY,
        INVOICES,
        TRACKING,
        HOLDS
    }

    /// In one population.
    public static final int SHIPPERS = 2_000_000;

    /// A larger marketplace has more populations, so that its busiest shipper is no busier.
    private static final int COLLECTIONS_FOR_A_POPULATION = 300;

    private static final int FAMILIES = Family.values().length;
    private static final long STOCK = 1_000_000_000;
    private static final double HOT_SHARE = 0.4;
    /// A booking has 4 parts on average, of which 2.8 are its order, first lane and invoice.
    private static final double HOT_PART_CHANCE = HOT_SHARE * 4 / 2.8;

    private final Arrivals arrivals;
    private final SplittableRandom random;
    private final Heat heat;
    private final Op.Kind reservation;
    private final int shards;
    private final int hotShards;
    private final int lanes;
    private final Zipf lane;
    private final Zipf shipper;
    private final int populations;
    private final List<String> collections = new ArrayList<>();
    private long number;
    private int lastShipper;

    /// Capacity is reserved with `RMW` over 20,000 lanes a collection, or with `ADD` over 1,000.
    public Tidewell(Arrivals arrivals, int collectionCount, Heat heat, Op.Kind reservation) {
        this(
                arrivals,
                collectionCount,
                heat,
                reservation,
                SHIPPERS,
                Math.max(1, collectionCount / COLLECTIONS_FOR_A_POPULATION));
    }

    Tidewell(Arrivals arrivals, int collectionCount, Heat heat, Op.Kind reservation, int shippers, int populations) {
        if (collectionCount < 15 || collectionCount % FAMILIES != 0) {
            throw new IllegalArgumentException("--collections must be a multiple of 5, and at least 15");
        }
        this.arrivals = arrivals;
        this.random = arrivals.random;
        this.heat = heat;
        this.populations = populations;
        this.reservation = reservation;
        shards = collectionCount / FAMILIES;
        hotShards = switch (heat) {
            case Heat.None _ -> 0;
            case Heat.ThreeCollections _ -> 1;
            case Heat.Fixed _, Heat.Moving _ -> Math.max(1, (int) Math.rint(collectionCount * 0.01));
        };
        shipper = new Zipf(shippers, 0.6);
        lanes = reservation == Op.Kind.RMW ? 20_000 : 1_000;
        lane = new Zipf(lanes, hotShards == 0 ? 0 : reservation == Op.Kind.RMW ? 0.6 : 1.0);
        for (Family family : Family.values()) {
            for (int shard = 0; shard < shards; shard++) {
                collections.add(
                        String.format(Locale.ROOT, "%s-%03d", family.name().toLowerCase(Locale.ROOT), shard));
            }
        }
    }

    @Override
    public Booking next() {
        double at = arrivals.nextTime();
        String id = arrivals.nextId();
        number++;
        int who = shipper.draw(random) * populations + (populations == 1 ? 0 : random.nextInt(populations));
        lastShipper = who;
        int size = random.nextInt(2, 7);
        boolean threeHot = heat instanceof Heat.ThreeCollections;
        boolean hotLane = hotShards > 0 && random.nextDouble() < (threeHot ? HOT_PART_CHANCE : HOT_SHARE);
        int first = hotLane ? random.nextInt(hotShards) : random.nextInt(hotShards, shards);
        int second = first;
        while (second == first) {
            second = random.nextInt(hotShards, shards);
        }
        int orders = threeHot ? oftenFirstShard(who) : who;
        int invoices = threeHot ? oftenFirstShard(who) : who;
        long shift = heat instanceof Heat.Moving(double every) ? hotShards * (long) (at / every) : 0;

        List<Part> parts = new ArrayList<>(size);
        parts.add(part(Family.ORDERS, orders, Op.insert("order/" + id, 200)));
        parts.add(part(Family.CAPACITY, first + shift, reserve()));
        if (size > 2) {
            Op charge = Op.count(Op.Kind.RMW, "balance/" + who, random.nextInt(100, 5001));
            parts.add(part(Family.INVOICES, invoices, Op.insert("invoice/" + id, 120), charge));
        }
        if (size > 3) {
            parts.add(part(Family.TRACKING, number, Op.insert("track/" + id, 80)));
        }
        if (size > 4) {
            parts.add(part(Family.HOLDS, number, Op.insert("hold/" + id, 60)));
        }
        if (size > 5) {
            parts.add(part(Family.CAPACITY, second + shift, reserve()));
        }
        return new Booking(at, id, parts, hotLane || (threeHot && (orders == 0 || (size > 2 && invoices == 0))));
    }

    /// Who made the booking that [#next] returned last.
    int lastShipper() {
        return lastShipper;
    }

    /// Where a shipper's orders go, unless the heat is [Heat.ThreeCollections].
    String ordersOf(int who) {
        return collection(Family.ORDERS, who);
    }

    private int oftenFirstShard(int who) {
        return random.nextDouble() < HOT_PART_CHANCE ? 0 : 1 + who % (shards - 1);
    }

    private Op reserve() {
        return Op.take(reservation, "lane/" + lane.draw(random), random.nextInt(1, 5));
    }

    private Part part(Family family, long shard, Op... ops) {
        return new Part(collection(family, shard), List.of(ops));
    }

    private String collection(Family family, long shard) {
        return collections.get(family.ordinal() * shards + (int) (shard % shards));
    }

    @Override
    public void forEachLoad(Consumer<Load> loader) {
        for (int k = 0; k < lanes; k++) {
            String key = "lane/" + k;
            for (int shard = 0; shard < shards; shard++) {
                loader.accept(new Load(collection(Family.CAPACITY, shard), key, true, STOCK));
            }
        }
    }

    @Override
    public String name() {
        String variant = switch (heat) {
            case Heat.None _ -> "-uniform";
            case Heat.Fixed _ -> "";
            case Heat.Moving _ -> "-moving-hot";
            case Heat.ThreeCollections _ -> "-hot-parts";
        };
        return "tidewell" + variant + (reservation == Op.Kind.RMW ? "-rmw" : "");
    }

    @Override
    public List<String> collections() {
        return collections;
    }

    @Override
    public List<String> prefixesThatMatter(String collection) {
        return List.of("balance/");
    }
}
