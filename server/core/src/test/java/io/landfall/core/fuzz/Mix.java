package io.landfall.core.fuzz;

import java.util.List;

/// What a seed draws before it starts. Each kind of work and fault is absent from some seeds and dominates others.
record Mix(Shape shape, Faults faults, Work work, Limits limits) {
    record Shape(int shards, int collections, int keys, int hopMicros, int roundMicros, int roundsInFlight) {}

    /// @param lost the share of messages that is lost, and also that which is repeated
    /// @param late the share of messages that is held up. COMMITs are held up most, since that makes partials
    record Faults(double lost, double late, double perSecond) {}

    /// The shares of long values, of numbers near the ends of 64 bits, of adds, of puts that read nothing first, of
    /// parts that check their whole collection, and of callers whose clock is wrong.
    record Work(
            double longValues,
            double extremes,
            double adds,
            double blindPuts,
            double wholeChecks,
            double wrongAges,
            int clients,
            List<Integer> holdsMillis) {}

    record Limits(long budgetBytes, boolean retention, int cacheBytes, boolean hugeValues) {}

    static Mix draw(Dice dice) {
        var shape = new Shape(
                dice.pick(1, 2, 3),
                dice.pick(1, 2, 2, 3, 4),
                dice.pick(1, 2, 3, 6),
                dice.pick(200, 2000, 2000, 30_000),
                dice.pick(500, 4000, 4000, 60_000),
                dice.pick(1, 2, 256, 256));
        var faults = dice.chance(0.15)
                ? new Faults(0, 0, 0)
                : new Faults(dice.pick(0.0, 0.01, 0.1), dice.pick(0.0, 0.02, 0.1, 0.3), dice.pick(0.0, 0.3, 1.0, 4.0));
        var work = new Work(
                dice.pick(0.0, 0.1, 0.5),
                dice.pick(0.0, 0.0, 0.3),
                dice.pick(0.0, 0.2, 0.6, 1.0),
                dice.pick(0.0, 0.3, 0.9),
                dice.pick(0.0, 0.03, 0.3),
                dice.pick(0.0, 0.0, 0.3),
                dice.pick(3, 8, 20),
                dice.pick(
                        List.of(0),
                        List.of(0, 20, 300),
                        List.of(1000),
                        List.of(0, 1000, 10_000),
                        List.of(10_000),
                        List.of(1000, 2000)));
        var limits = new Limits(
                dice.chance(0.15) ? 40_000 : Long.MAX_VALUE,
                dice.chance(0.3),
                dice.pick(0, 4096, 65_536, 1 << 18),
                dice.chance(0.01));
        return new Mix(shape, faults, work, limits);
    }
}
