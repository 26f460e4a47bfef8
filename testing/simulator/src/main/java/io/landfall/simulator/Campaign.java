package io.landfall.simulator;

import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;

/// Runs many seeds, and adds up what they reached.
final class Campaign {
    private static final long PROGRESS_NANOS = 10_000_000_000L;

    /// @param times how often it happened in all
    /// @param seeds how many seeds it happened in
    record Reached(long times, long seeds) {
        Reached plus(Reached more) {
            return new Reached(times + more.times, seeds + more.seeds);
        }
    }

    private final PrintStream progress;
    private final Map<String, Reached> paths = new TreeMap<>();
    private final SortedSet<Long> failedSeeds = new TreeSet<>();
    private long seeds;
    private long reportedNanos = System.nanoTime();

    Campaign(PrintStream progress) {
        this.progress = progress;
    }

    void run(long first, int count, int threads) {
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            LongStream.range(first, first + count).forEach(seed -> pool.execute(() -> add(Simulation.run(seed, null))));
        }
        if (seeds() != count) {
            throw new IllegalStateException("only " + seeds() + " of " + count + " seeds came to an end");
        }
    }

    synchronized void add(Simulation.Result result) {
        seeds++;
        result.counts()
                .forEach((name, times) -> paths.merge(name, new Reached(times, times > 0 ? 1 : 0), Reached::plus));
        if (result.failure() != null) {
            failedSeeds.add(result.seed());
            progress.printf(
                    "Seed %d FAILED: %s%n  Replay: %s%n", result.seed(), result.failure(), result.replayCommand());
        }
        if (System.nanoTime() - reportedNanos > PROGRESS_NANOS) {
            reportedNanos = System.nanoTime();
            progress.printf("%,d seeds so far, %,d failed%n", seeds, failedSeeds.size());
        }
    }

    synchronized long seeds() {
        return seeds;
    }

    synchronized List<Long> failedSeeds() {
        return List.copyOf(failedSeeds);
    }

    synchronized Map<String, Reached> paths() {
        return new TreeMap<>(paths);
    }

    @Override
    public synchronized String toString() {
        StringBuilder text = new StringBuilder("%14s %10s%n".formatted("times", "in seeds"));
        paths.forEach(
                (name, reached) -> text.append("%,14d %,10d  %s%n".formatted(reached.times, reached.seeds, name)));
        return text.append(
                        failedSeeds.isEmpty()
                                ? "Every promise was kept in %,d seeds.".formatted(seeds)
                                : "%,d of %,d seeds FAILED, such as %s."
                                        .formatted(
                                                failedSeeds.size(),
                                                seeds,
                                                failedSeeds.stream().limit(20).toList()))
                .toString();
    }
}
