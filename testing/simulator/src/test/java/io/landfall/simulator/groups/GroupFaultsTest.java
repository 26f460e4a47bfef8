package io.landfall.simulator.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/// Seeded faults against the groups alone. `-Dgroups.firstSeed=N -Dgroups.seeds=COUNT` runs other seeds.
class GroupFaultsTest {
    private static final long FIRST_SEED = Long.getLong("groups.firstSeed", 0);
    private static final long SEEDS = Long.getLong("groups.seeds", 150);

    @Test
    void noEntryIsLostNoReadIsStaleAndEveryGroupConverges() {
        runSeeds(1);
    }

    @Test
    void theSameHoldsWhenALeadersCallsOverlap() {
        runSeeds(4);
    }

    private static void runSeeds(int depth) {
        Map<String, Long> counters = new ConcurrentSkipListMap<>();
        Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(seed -> {
            try {
                new FaultRun(seed)
                        .withDepth(depth)
                        .run()
                        .counters()
                        .forEach((name, count) -> counters.merge(name, count, Long::sum));
            } catch (RuntimeException | AssertionError failure) {
                failures.put(seed, failure);
            }
        });
        System.out.println(SEEDS + " seeds, of which " + failures.keySet() + " failed: " + counters);
        failures.forEach((seed, failure) -> {
            throw new AssertionError("Replay with -Dgroups.firstSeed=" + seed + " -Dgroups.seeds=1", failure);
        });
        if (SEEDS >= 150) {
            List.of(
                            "catch_ups_by_log",
                            "catch_ups_by_copy",
                            "catch_ups_by_own_state",
                            "rejoins",
                            "cold_starts",
                            "votes_barred_by_floor",
                            "membership_changes",
                            "members_retired",
                            "streams_handed_back",
                            "appends_handed_back",
                            "checkpoints")
                    .forEach(event -> assertThat(counters.get(event)).as(event).isPositive());
        }
    }

    @Test
    void theSameSeedGivesTheSameRun() {
        assertThat(new FaultRun(7).run().world.trace())
                .isEqualTo(new FaultRun(7).run().world.trace());
    }
}
