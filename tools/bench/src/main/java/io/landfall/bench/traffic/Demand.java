package io.landfall.bench.traffic;

import io.landfall.bench.traffic.Drawn.Rank;
import io.landfall.bench.traffic.Line.Booking;
import io.landfall.bench.traffic.Shape.Action;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/// What a drawn workload asks of its hottest key and of the disks, counted over a sample of its bookings. It is known
/// before the run, and owes nothing to how the cluster fares.
public final class Demand {
    /// One booking that reads and then writes a key must wait for the commit of the last. Nothing else has to, so only
    /// those saturate a key: adds, puts and checks of one key could share a commit, however many there are.
    public static final int MOST_TURNS_PER_SECOND = 450;

    private static final int SAMPLE = 100_000;

    /// A write goes at least to the log and to the store.
    private static final int LEAST_COPIES = 2;

    /// How often a key is used in a second, at the peak of a burst.
    ///
    /// @param turns reads that are followed by a write
    public record KeyDemand(String key, long turns, long blindWrites, long checks) {}

    /// @param peakRate bookings a second in a burst
    /// @param writtenBytes a booking's keys, values and IDs, as a mean
    /// @param leastDiskMbPerSecond what each of the five replicas must write, as a mean, before any compaction
    /// @param hotShare of bookings that use a saturated key
    public record Summary(
            Shape shape,
            long peakRate,
            double partsPerBooking,
            double opsPerBooking,
            double keysReadPerBooking,
            long busiestCollectionPartsPerSecond,
            KeyDemand mostTurns,
            KeyDemand mostUses,
            int saturatedKeys,
            double hotShare,
            long writtenBytes,
            double leastDiskMbPerSecond) {
        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT,
                    """
                    Drew %s
                    A booking has %.1f parts and %.1f operations, and %.1f keys are read beside it. At the peak of %,d \
                    a second, the busiest collection gets %,d parts a second.
                    The key with the most turns is %s, and the one most used is %s.
                    Keys that are read and then written over %d times a second are saturated. There are %d, and the \
                    %.1f%% of bookings that use one count as hot.
                    A booking writes %,d bytes, so each replica's disk takes at least %.1f MB a second, and one disk \
                    under all five %.0f.""",
                    shape,
                    partsPerBooking,
                    opsPerBooking,
                    keysReadPerBooking,
                    peakRate,
                    busiestCollectionPartsPerSecond,
                    describe(mostTurns),
                    describe(mostUses),
                    MOST_TURNS_PER_SECOND,
                    saturatedKeys,
                    100 * hotShare,
                    writtenBytes,
                    leastDiskMbPerSecond,
                    5 * leastDiskMbPerSecond);
        }

        private static String describe(KeyDemand use) {
            return String.format(
                    Locale.ROOT,
                    "%s (%,d turns, %,d blind writes and %,d checks a second)",
                    use.key,
                    use.turns,
                    use.blindWrites,
                    use.checks);
        }
    }

    private static final class Counts {
        long turns;
        long blindWrites;
        long checks;
    }

    private final double rate;
    private final double peakRate;
    private final Set<Rank> saturated;
    private final Summary summary;

    /// @param rate the mean, of all generators together
    public Demand(Shape shape, double rate) {
        this.rate = rate;
        peakRate = rate * shape.calmRate() * shape.burstFactor();
        Shape still = shape.with(Map.of("heat_moves_every", "0", "resend_share", "0"));
        Map<Rank, Counts> keys = new HashMap<>();
        Sample sample =
                new Sample(new Drawn(still, new Arrivals(rate, 0), rate, (key, action) -> count(keys, key, action)));
        saturated = keys.entrySet().stream()
                .filter(key -> atPeak(key.getValue().turns) > MOST_TURNS_PER_SECOND)
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(HashSet::new));
        long hot = saturated.isEmpty()
                ? 0
                : new Sample(new Drawn(still, new Arrivals(rate, 0), rate, (key, _) -> saturates(key))).hot;
        summary = new Summary(
                shape,
                Math.round(peakRate),
                mean(sample.parts.values().stream().mapToLong(n -> n).sum()),
                mean(sample.ops),
                mean(sample.keysRead),
                atPeak(sample.parts.values().stream().mapToLong(n -> n).max().orElse(0)),
                hottest(keys, Comparator.comparingLong(counts -> counts.turns)),
                hottest(keys, Comparator.comparingLong(counts -> counts.turns + counts.blindWrites + counts.checks)),
                saturated.size(),
                mean(hot),
                sample.bytes / SAMPLE,
                Math.round(LEAST_COPIES * mean(sample.bytes) * rate / 1e5) / 10.0);
    }

    private static boolean count(Map<Rank, Counts> keys, Rank key, Action action) {
        Counts counts = keys.computeIfAbsent(key, _ -> new Counts());
        switch (action) {
            case REWRITE, RMW -> counts.turns++;
            case CHECK -> counts.checks++;
            default -> counts.blindWrites++;
        }
        return false;
    }

    private static final class Sample {
        final Map<String, Long> parts = new HashMap<>();
        long ops;
        long keysRead;
        long bytes;
        long hot;

        Sample(Drawn traffic) {
            for (int bookings = 0; bookings < SAMPLE; ) {
                switch (traffic.next()) {
                    case Line.Get get -> get.keys().values().forEach(keys -> keysRead += keys.size());
                    case Booking booking -> {
                        add(booking);
                        bookings++;
                    }
                }
            }
        }

        private void add(Booking booking) {
            hot += booking.hot() ? 1 : 0;
            for (Line.Part part : booking.parts()) {
                parts.merge(part.collection(), 1L, Long::sum);
                ops += part.ops().size();
                bytes += booking.id().length();
                part.ops()
                        .forEach(op -> bytes += op.writes() ? op.key().length() + Math.max(Long.BYTES, op.bytes()) : 0);
            }
        }
    }

    private KeyDemand hottest(Map<Rank, Counts> keys, Comparator<Counts> order) {
        return keys.entrySet().stream()
                .max(Map.Entry.comparingByValue(order))
                .map(key -> new KeyDemand(
                        "a " + key.getKey().kind().replace("/", ""),
                        atPeak(key.getValue().turns),
                        atPeak(key.getValue().blindWrites),
                        atPeak(key.getValue().checks)))
                .orElse(new KeyDemand("none", 0, 0, 0));
    }

    private long atPeak(long inSample) {
        return Math.round(inSample * peakRate / SAMPLE);
    }

    private static double mean(long inSample) {
        return Math.round(inSample * 1e3 / SAMPLE) / 1e3;
    }

    double rate() {
        return rate;
    }

    boolean saturates(Rank key) {
        return !saturated.isEmpty() && saturated.contains(key);
    }

    public Summary summary() {
        return summary;
    }
}
