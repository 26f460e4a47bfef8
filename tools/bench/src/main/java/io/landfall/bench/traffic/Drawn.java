package io.landfall.bench.traffic;

import io.landfall.bench.traffic.Line.Booking;
import io.landfall.bench.traffic.Line.Part;
import io.landfall.bench.traffic.Recent.Document;
import io.landfall.bench.traffic.Shape.Action;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Traffic of any [Shape]. Every collection has loaded records and counters, and gains documents.
///
/// Collections and keys are drawn by their rank in popularity. Moving the heat changes which has each rank, so the
/// demand for a rank is the same all through a run.
public final class Drawn implements Workload {
    /// A key by its rank, and by its collection's.
    record Rank(String kind, int collection, int key) {}

    /// Is told of each use of a ranked key, and says whether that key is saturated.
    interface Uses {
        boolean note(Rank key, Action action);
    }

    private static final String RECORD = "record/";
    private static final String COUNTER = "counter/";
    private static final String SALE = "sale/";
    private static final Rank ON_SALE = new Rank(SALE, 0, 0);

    /// Enough for a run of half an hour. After that they come round again, sold out.
    private static final int SALES = 1_000;

    private static final long STOCK = 1_000_000_000;
    private static final double LATEST_RESEND_SECONDS = 2;
    /// A transaction may have 1 MiB.
    private static final int MOST_BOOKING_BYTES = 900_000;
    /// A prime above any number of keys, so that popular keys are not neighbours.
    private static final long SCATTER = 2_147_483_647;

    private final Shape shape;
    private final Arrivals arrivals;
    private final RandomGenerator random;
    private final double wholeRate;
    private final Uses uses;
    private final List<String> collections;
    private final Zipf collectionRank;
    private final Keys records;
    private final Keys counters;
    private final List<Recent> documents;
    private final Queue<Line> ready = new ArrayDeque<>();
    private final Queue<Booking> resends = new PriorityQueue<>(Comparator.comparingDouble(Booking::at));

    /// How often the heat has moved.
    private long moves;

    /// The keys of one kind that each collection has.
    private final class Keys {
        final String kind;
        final int count;
        final Zipf rank;

        Keys(String kind, int total, double skew) {
            this.kind = kind;
            this.count = Math.max(1, total / shape.collections());
            this.rank = new Zipf(count, skew);
        }

        String name(int ranked) {
            return kind + Math.floorMod(ranked * SCATTER + Values.hash(moves, 0) % count, count);
        }
    }

    /// A booking is hot if it uses a key that `demand` shows to be saturated.
    public Drawn(Arrivals arrivals, Demand demand) {
        this(demand.summary().shape(), arrivals, demand.rate(), (key, _) -> demand.saturates(key));
    }

    /// @param wholeRate of all generators together
    Drawn(Shape shape, Arrivals arrivals, double wholeRate, Uses uses) {
        this.shape = shape;
        this.arrivals = arrivals;
        this.random = arrivals.random;
        this.wholeRate = wholeRate;
        this.uses = uses;
        collections = IntStream.range(0, shape.collections())
                .mapToObj(n -> String.format(Locale.ROOT, "drawn-%03d", n))
                .toList();
        collectionRank = new Zipf(shape.collections(), shape.collectionSkew());
        records = new Keys(RECORD, shape.records(), shape.recordSkew());
        counters = new Keys(COUNTER, shape.counters(), shape.counterSkew());
        documents = Stream.generate(Recent::new).limit(shape.collections()).toList();
    }

    @Override
    public Line next() {
        if (ready.isEmpty()) {
            arrive(shape.inBursts(arrivals.nextTime()));
        }
        return ready.remove();
    }

    private void arrive(double at) {
        while (!resends.isEmpty() && resends.element().at() <= at) {
            ready.add(resends.remove());
        }
        moves = shape.heatMovesEvery() > 0 ? (long) (at / shape.heatMovesEvery()) : 0;
        Booking booking = new Draft(at).booking();
        ready.add(booking);
        if (random.nextDouble() < shape.resendShare()) {
            // Cubed, so that many a resend meets its first copy still on its way.
            double again = at + LATEST_RESEND_SECONDS * Math.pow(random.nextDouble(), 3);
            resends.add(new Booking(again, booking.id(), booking.parts(), booking.hot()));
        }
        for (int reads = (int) (shape.readsPerBooking() + random.nextDouble()); reads > 0; reads--) {
            ready.add(read(at));
        }
    }

    private Line read(double at) {
        int collection = collectionAt(collectionRank.draw(random));
        List<String> keys = new ArrayList<>(shape.keysPerRead());
        for (int left = random.nextInt(shape.keysPerRead()); left >= 0; left--) {
            Document recent = random.nextDouble() < shape.recentShare()
                    ? documents.get(collection).draw(random)
                    : null;
            Keys kind = recordsOrCounters();
            String key = recent != null ? recent.key() : kind.name(kind.rank.draw(random));
            if (!keys.contains(key)) {
                keys.add(key);
            }
        }
        return new Line.Get(at, Map.of(collections.get(collection), keys));
    }

    private Keys recordsOrCounters() {
        return random.nextDouble() < shape.checksOfCounters() ? counters : records;
    }

    private int collectionAt(int rank) {
        return Math.floorMod(rank + Values.hash(moves, 1) % collections.size(), collections.size());
    }

    /// One booking while it is being drawn.
    private final class Draft {
        private final double at;
        private final String id = arrivals.nextId();
        private final List<Part> parts = new ArrayList<>(shape.mostParts() + 1);
        private int bytesLeft = MOST_BOOKING_BYTES;
        private boolean hot;

        Draft(double at) {
            this.at = at;
        }

        Booking booking() {
            for (int wanted = 1 + random.nextInt(shape.mostParts()); parts.size() < wanted; ) {
                int rank = collectionRank.draw(random);
                String collection = collections.get(collectionAt(rank));
                if (indexOf(collection) < 0) {
                    List<Op> ops = new ArrayList<>(shape.mostOps());
                    for (int left = random.nextInt(shape.mostOps()); left >= 0; left--) {
                        act(shape.action(random), rank, ops);
                    }
                    parts.add(new Part(collection, ops));
                }
            }
            if (random.nextDouble() < shape.saleShare()) {
                buy((int) (at / shape.saleLength()) % SALES);
            }
            return new Booking(at, id, parts, hot);
        }

        /// An action on a key that the part already uses is left out.
        private void act(Action action, int collection, List<Op> ops) {
            if (action == Action.INSERT) {
                Op insert = Op.insert("document/" + id + "/" + ops.size(), size());
                int where = collectionAt(collection);
                documents.get(where).add(new Document(at, collections.get(where), insert.key()));
                ops.add(insert);
                return;
            }
            if (action == Action.DELETE) {
                // Not by popularity, or the popular records would nearly always be absent.
                Document recent = documents.get(collectionAt(collection)).draw(random);
                String key = recent != null && random.nextDouble() < shape.recentShare()
                        ? recent.key()
                        : RECORD + random.nextInt(records.count);
                if (isNew(key, ops)) {
                    ops.add(Op.delete(key));
                }
                return;
            }
            Keys kind = switch (action) {
                case ADD, RMW -> counters;
                case CHECK -> recordsOrCounters();
                default -> records;
            };
            int rank = kind.rank.draw(random);
            String key = kind.name(rank);
            if (!isNew(key, ops)) {
                return;
            }
            hot |= uses.note(new Rank(kind.kind, collection, rank), action);
            if (action == Action.CHECK || action == Action.REWRITE) {
                ops.add(Op.check(key));
            }
            if (action == Action.PUT || action == Action.REWRITE) {
                ops.add(Op.put(key, size()));
            }
            if (action == Action.ADD || action == Action.RMW) {
                Op.Kind how = action == Action.ADD ? Op.Kind.ADD : Op.Kind.RMW;
                int amount = random.nextInt(1, 5);
                boolean bounded = random.nextDouble() < shape.boundedCounts();
                ops.add(bounded ? Op.take(how, key, amount) : Op.count(how, key, amount));
            }
        }

        private void buy(int sale) {
            hot |= uses.note(ON_SALE, shape.saleByRmw() ? Action.RMW : Action.ADD);
            Op take = Op.take(shape.saleByRmw() ? Op.Kind.RMW : Op.Kind.ADD, SALE + sale, 1);
            int index = indexOf(collectionOfSale(sale));
            if (index < 0) {
                parts.add(new Part(collectionOfSale(sale), List.of(take)));
            } else {
                parts.get(index).ops().add(take);
            }
        }

        private int size() {
            int size = Math.max(Shape.LEAST_BYTES, Math.min(shape.size(random), bytesLeft));
            bytesLeft -= size;
            return size;
        }

        private int indexOf(String collection) {
            for (int i = 0; i < parts.size(); i++) {
                if (parts.get(i).collection().equals(collection)) {
                    return i;
                }
            }
            return -1;
        }
    }

    private static boolean isNew(String key, List<Op> ops) {
        for (Op op : ops) {
            if (op.key().equals(key)) {
                return false;
            }
        }
        return true;
    }

    private String collectionOfSale(int sale) {
        return collections.get(sale % collections.size());
    }

    @Override
    public void forEachLoad(Consumer<Load> loader) {
        RandomGenerator sizes = new SplittableRandom(shape.records());
        for (int k = 0; k < Math.max(records.count, counters.count); k++) {
            for (String collection : collections) {
                if (k < records.count) {
                    loader.accept(new Load(collection, RECORD + k, false, shape.size(sizes)));
                }
                if (k < counters.count) {
                    loader.accept(new Load(collection, COUNTER + k, true, STOCK));
                }
            }
        }
        long stock = Math.round(wholeRate * shape.saleShare() * shape.saleLength() * shape.saleCover());
        for (int sale = 0; sale < SALES && shape.saleShare() > 0; sale++) {
            loader.accept(new Load(collectionOfSale(sale), SALE + sale, true, stock));
        }
    }

    @Override
    public String name() {
        return "drawn";
    }

    @Override
    public List<String> collections() {
        return collections;
    }

    /// A read may find a document that an earlier run with the same seed wrote.
    @Override
    public List<String> prefixesThatMatter(String collection) {
        return List.of("document/");
    }

    @Override
    public boolean mayRepeatIds() {
        return shape.resendShare() > 0;
    }
}
