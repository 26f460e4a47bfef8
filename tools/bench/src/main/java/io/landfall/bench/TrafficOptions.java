package io.landfall.bench;

import io.landfall.bench.traffic.Arrivals;
import io.landfall.bench.traffic.Crossing;
import io.landfall.bench.traffic.Demand;
import io.landfall.bench.traffic.Drawn;
import io.landfall.bench.traffic.Marketplaces;
import io.landfall.bench.traffic.OneCollection;
import io.landfall.bench.traffic.OneKey;
import io.landfall.bench.traffic.Op;
import io.landfall.bench.traffic.Shape;
import io.landfall.bench.traffic.Shippers;
import io.landfall.bench.traffic.Small;
import io.landfall.bench.traffic.Tidewell;
import io.landfall.bench.traffic.Tidewell.Heat;
import io.landfall.bench.traffic.Trace;
import io.landfall.bench.traffic.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// Says what traffic to offer.
final class TrafficOptions {
    private static final long ENDLESS_STOCK = 1_000_000_000_000L;
    /// Far apart, so that runs with neighbouring seeds share no IDs.
    private static final long SEED_STRIDE = 1L << 40;

    @Option(
            names = "--trace",
            paramLabel = "FILE",
            description = "Replays this trace (docs/reference/trace-format.md), plain or .gz.")
    @Nullable
    Path trace;

    @Option(
            names = "--workload",
            paramLabel = "NAME",
            description =
                    "tidewell (the default), marketplaces, shippers, drawn, hot-parts, moving-hot, one-collection, one-key-add, one-key-rmw, crossing, sell-out or small.")
    String workload = "tidewell";

    @Option(names = "--rate", paramLabel = "R", description = "Bookings a second, on average (default: 1000).")
    @Nullable
    Double rate;

    @Option(
            names = "--seconds",
            paramLabel = "S",
            description = "How long to run, warm-up included (default: 10, or the whole trace).")
    @Nullable
    Double seconds;

    @Option(
            names = "--clients",
            paramLabel = "N",
            description = "Instead of a rate, N rivals that each book again as soon as they have an answer "
                    + "(default: 200 for one-key-rmw, 20 for crossing).")
    @Nullable
    Integer clients;

    @Option(names = "--ramp", paramLabel = "S", description = "Rises to the rate during the first S seconds.")
    double ramp;

    @Option(
            names = "--surge",
            paramLabel = "X,AT,S",
            split = ",",
            hideParamSyntax = true,
            description = "Offers X times the rate for S seconds, from second AT.")
    List<Double> surge = List.of(1.0, 0.0, 0.0);

    @Option(names = "--seed", paramLabel = "N", description = "Fixes the traffic and its IDs (default: a new one).")
    long seed = new SecureRandom().nextLong();

    @Option(names = "--collections", paramLabel = "N", description = "For Tidewell: a multiple of 5 (default: 300).")
    int collections = 300;

    @Option(
            names = "--marketplaces",
            paramLabel = "N",
            description = "For marketplaces: how many share the collections (default: one for each 300).")
    @Nullable
    Integer marketplaces;

    /// Lets a retention prune the run's outcomes. Its effect on speed was not measured by itself. Off, because
    /// the IDs then depend on the clock, and a pruned outcome cannot be checked. Turn it on against a cluster
    /// with a retention. See journal/retention.md.
    @Option(names = "--timed-ids", description = "Uses UUIDv7s of the present as IDs, which a retention can prune.")
    boolean timedIds;

    /// Lets bookings commit in one round in a cluster of several cells. Off, because Tidewell's application chooses
    /// its own IDs. Turn it on to measure one that takes them from the client. See journal/living-together.md.
    @Option(
            names = "--near-names",
            description = "For tidewell and marketplaces: takes IDs from the client's nameNear.")
    boolean nearNames;

    /// Takes away the hot leader's limit: 100 machines carried 1.9 times as much. Off, because hot collections
    /// are part of the job. Turn it on to find the next limit, as in journal/scale.md.
    @Option(names = "--uniform", description = "For tidewell: no hot collections, and no popular lanes.")
    boolean uniform;

    /// Lets the bookings of one key share rounds: a sell-out had a p99 of 53 and 52 ms against 615 and 441.
    /// Off, because Tidewell is defined to read and then write, which is the harder case. Turn it on to measure
    /// an application that uses `add`. See journal/contention.md.
    @Option(names = "--add", description = "Reserves with a bounded add, instead of reading and then writing.")
    boolean add;

    @Option(names = "--shippers", paramLabel = "N", description = "For shippers: how many (default: 2000000).")
    int shippers = Tidewell.SHIPPERS;

    @Option(names = "--move-every", paramLabel = "S", description = "For moving-hot (default: 10 seconds).")
    double moveEvery = 10;

    @Option(names = "--keys", paramLabel = "N", description = "For crossing: keys in each collection (default: 1).")
    int keys = 1;

    @Option(names = "--stock", paramLabel = "N", description = "For sell-out (default: half of what is asked for).")
    @Nullable
    Long stock;

    @Option(
            names = "--set",
            split = ",",
            paramLabel = "FIGURE=VALUE",
            description = "For drawn: replaces what the seed drew (docs/reference/drawn-workloads.md).")
    Map<String, String> figures = new TreeMap<>();

    private @Nullable Demand demand;

    /// Throws [IllegalArgumentException] if the options make no sense together.
    void validate() {
        require(rate() > 0 && seconds() > 0 && moveEvery > 0, "--rate, --seconds and --move-every must be positive");
        require(ramp >= 0, "--ramp cannot be negative");
        require(
                surge.size() == 3 && surge.get(0) > 0 && surge.get(1) >= 0 && surge.get(2) >= 0,
                "give --surge a factor, a start and a length, such as 4,20,30");
        require(
                keys > 0 && shippers > 0 && (clients == null || clients > 0),
                "--keys, --shippers and --clients must be positive");
        require(rate == null || clients == null, "give either --rate or --clients");
        require(
                clients == null || !(workload.equals("shippers") || isDrawn()),
                "this workload has reads of its own: give a --rate");
        require(
                marketplaces == null || workload.equals("marketplaces"),
                "--marketplaces is for --workload marketplaces");
        require(
                !nearNames
                        || (trace == null && List.of("tidewell", "marketplaces").contains(workload)),
                "--near-names is for --workload tidewell or marketplaces");
        require(figures.isEmpty() || isDrawn(), "--set is for --workload drawn");
        require(
                trace == null || (rate == null && clients == null),
                "a trace has its own times: leave out --rate and --clients");
    }

    /// One generator's share. Random arrivals at a share of the rate each add up to random arrivals at the whole.
    Workload open(int generator, int generators) throws IOException {
        require(
                generators == 1 || (trace == null && clients() == 0 && !workload.equals("sell-out")),
                "several generators share only made-up traffic at a --rate, other than sell-out");
        if (trace != null) {
            return new Trace(trace);
        }
        Arrivals arrivals = new Arrivals(rate() / generators, ramp, seed + generator * SEED_STRIDE)
                .withSurge(surge.get(0), surge.get(1), surge.get(2))
                .withTimedIds(timedIds);
        Op.Kind reservation = add ? Op.Kind.ADD : Op.Kind.RMW;
        return switch (workload) {
            case "tidewell" ->
                new Tidewell(arrivals, collections, uniform ? new Heat.None() : new Heat.Fixed(), reservation);
            case "marketplaces" -> new Marketplaces(arrivals, marketplaces(), collections, reservation);
            case "shippers" -> new Shippers(arrivals, collections, reservation, shippers);
            case "drawn" -> new Drawn(arrivals, demand());
            case "hot-parts" -> new Tidewell(arrivals, collections, new Heat.ThreeCollections(), reservation);
            case "moving-hot" -> new Tidewell(arrivals, collections, new Heat.Moving(moveEvery), reservation);
            case "one-key-add" -> new OneKey(workload, arrivals, Op.Kind.ADD, ENDLESS_STOCK, false);
            case "one-key-rmw" -> new OneKey(workload, arrivals, Op.Kind.RMW, ENDLESS_STOCK, false);
            case "one-collection" -> new OneCollection(arrivals);
            case "small" -> new Small(arrivals);
            case "crossing" -> new Crossing(arrivals, keys);
            case "sell-out" ->
                new OneKey(
                        workload, arrivals, reservation, stock != null ? stock : (long) (rate() * seconds() / 2), true);
            default -> throw new IllegalArgumentException("there is no workload called " + workload);
        };
    }

    /// Null unless the workload is drawn.
    Demand.@Nullable Summary drawn() {
        return isDrawn() ? demand().summary() : null;
    }

    private boolean isDrawn() {
        return trace == null && workload.equals("drawn");
    }

    private Demand demand() {
        if (demand == null) {
            demand = new Demand(Shape.draw(seed).with(figures), rate());
        }
        return demand;
    }

    /// What the generators of one run must agree on.
    String describe() {
        if (isDrawn()) {
            return "%s %s %s %s".formatted(demand().summary().shape(), rate(), ramp, seconds());
        }
        return "%s %s %s %s %d %d %b %b %d"
                .formatted(workload, rate(), ramp, seconds(), collections, marketplaces(), uniform, add, shippers);
    }

    double seconds() {
        return seconds != null ? seconds : trace != null ? Double.POSITIVE_INFINITY : 10;
    }

    /// 0 for open-loop.
    int clients() {
        if (clients != null || rate != null || trace != null) {
            return clients == null ? 0 : clients;
        }
        return switch (workload) {
            case "one-key-rmw" -> 200;
            case "crossing" -> 20;
            default -> 0;
        };
    }

    private int marketplaces() {
        int usual = Marketplaces.USUAL_COLLECTIONS;
        return marketplaces != null ? marketplaces : collections % usual == 0 ? collections / usual : 0;
    }

    private double rate() {
        return rate == null ? 1_000 : rate;
    }

    static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
