package io.landfall.bench.traffic;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/// Everything about a [Drawn] workload but its rate. docs/reference/drawn-workloads.md explains each figure and its
/// range. The ranges follow what applications do, and must not be narrowed because the system is slow on some.
///
/// The seven actions are weights. A skew is the exponent of a Zipf distribution, and a time is in seconds.
public record Shape(
        int collections,
        int mostParts,
        int mostOps,
        double inserts,
        double puts,
        double rewrites,
        double deletes,
        double checks,
        double adds,
        double rmws,
        double checksOfCounters,
        double boundedCounts,
        double readsPerBooking,
        int keysPerRead,
        double recentShare,
        double resendShare,
        int medianBytes,
        double sizeSpread,
        int records,
        int counters,
        double collectionSkew,
        double recordSkew,
        double counterSkew,
        double heatMovesEvery,
        double burstFactor,
        double burstLength,
        double burstEvery,
        double saleShare,
        double saleLength,
        double saleCover,
        boolean saleByRmw) {

    /// In the order of their weights.
    enum Action {
        INSERT,
        PUT,
        REWRITE,
        DELETE,
        CHECK,
        ADD,
        RMW
    }

    static final int LEAST_BYTES = 10;
    static final int MOST_BYTES = 100_000;

    /// Keeps loading shorter than a run, and five replicas within one machine's disk.
    private static final double MOST_LOADED_BYTES = 1e9;

    private static final List<Action> ACTIONS = List.of(Action.values());
    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    public Shape {
        if (Math.min(collections, Math.min(mostParts, Math.min(mostOps, keysPerRead))) < 1
                || mostParts > collections
                || inserts + puts + rewrites + deletes + checks + adds + rmws <= 0
                || burstLength >= burstEvery
                || burstFactor < 1
                || saleLength <= 0) {
            throw new IllegalArgumentException("no traffic has that shape");
        }
    }

    /// Every figure is drawn whether it is used or not, and none depends on another except the number of records.
    public static Shape draw(long seed) {
        RandomGenerator random = new SplittableRandom(Values.hash(seed, 0));
        double[] weights = new double[Action.values().length];
        while (Arrays.stream(weights).sum() == 0) {
            Arrays.setAll(weights, _ -> sometimes(random, 0.75, random.nextExponential()));
        }
        double total = Arrays.stream(weights).sum();
        int medianBytes = (int) logUniform(random, LEAST_BYTES, 3_000);
        double sizeSpread = uniform(random, 0, 2);
        double meanBytes = medianBytes * Math.exp(sizeSpread * sizeSpread / 2);
        return new Shape(
                (int) logUniform(random, 10, 1_000),
                random.nextInt(1, 9),
                random.nextInt(1, 4),
                round(weights[0] / total),
                round(weights[1] / total),
                round(weights[2] / total),
                round(weights[3] / total),
                round(weights[4] / total),
                round(weights[5] / total),
                round(weights[6] / total),
                uniform(random, 0, 0.5),
                uniform(random, 0, 1),
                sometimes(random, 0.8, uniform(random, 0, 4)),
                (int) logUniform(random, 1, 11),
                uniform(random, 0, 1),
                sometimes(random, 0.5, logUniform(random, 0.001, 0.1)),
                medianBytes,
                sizeSpread,
                (int) Math.min(logUniform(random, 10_000, 5_000_000), MOST_LOADED_BYTES / meanBytes),
                (int) logUniform(random, 10_000, 2_000_000),
                uniform(random, 0, 1.2),
                uniform(random, 0, 1.2),
                uniform(random, 0, 1.2),
                sometimes(random, 0.5, logUniform(random, 1, 30)),
                Math.max(1, sometimes(random, 0.5, uniform(random, 1.2, 3))),
                logUniform(random, 0.1, 2),
                uniform(random, 3, 15),
                sometimes(random, 0.5, logUniform(random, 0.002, 0.2)),
                uniform(random, 2, 10),
                uniform(random, 0.1, 0.9),
                random.nextBoolean());
    }

    /// With some figures replaced, by their names in JSON. That is how the cause of a slow workload is narrowed down.
    public Shape with(Map<String, String> figures) {
        ObjectNode tree = JSON.valueToTree(this);
        figures.forEach((name, value) -> {
            if (tree.replace(name, tree.textNode(value)) == null) {
                throw new IllegalArgumentException("a drawn workload has no figure called " + name);
            }
        });
        return JSON.convertValue(tree, Shape.class);
    }

    Action action(RandomGenerator random) {
        double[] weights = {inserts, puts, rewrites, deletes, checks, adds, rmws};
        double left = random.nextDouble() * (inserts + puts + rewrites + deletes + checks + adds + rmws);
        int action = 0;
        while (action < weights.length - 1 && (left -= weights[action]) >= 0) {
            action++;
        }
        return ACTIONS.get(action);
    }

    /// Sizes are log-normal.
    int size(RandomGenerator random) {
        return Math.clamp(
                Math.round(medianBytes * Math.exp(sizeSpread * random.nextGaussian())), LEAST_BYTES, MOST_BYTES);
    }

    /// The rate between bursts, as a share of the mean.
    double calmRate() {
        return burstEvery / (burstEvery + (burstFactor - 1) * burstLength);
    }

    /// Moves an arrival of an even stream so that each period ends in a burst, and the mean rate stays.
    double inBursts(double at) {
        double within = at % burstEvery;
        double calm = burstEvery - burstLength;
        double beforeBurst = calm * calmRate();
        return (at - within)
                + (within < beforeBurst
                        ? within / calmRate()
                        : calm + (within - beforeBurst) / (calmRate() * burstFactor));
    }

    /// In the form that [#with] takes.
    @Override
    public String toString() {
        StringBuilder text = new StringBuilder();
        JSON.valueToTree(this)
                .properties()
                .forEach(figure ->
                        text.append(text.isEmpty() ? "" : " ").append(figure.getKey() + "=" + figure.getValue()));
        return text.toString();
    }

    private static double sometimes(RandomGenerator random, double chance, double value) {
        return random.nextDouble() < chance ? value : 0;
    }

    private static double uniform(RandomGenerator random, double least, double most) {
        return round(random.nextDouble(least, most));
    }

    private static double logUniform(RandomGenerator random, double least, double most) {
        return round(least * Math.pow(most / least, random.nextDouble()));
    }

    private static double round(double value) {
        return Math.round(value * 1e3) / 1e3;
    }
}
