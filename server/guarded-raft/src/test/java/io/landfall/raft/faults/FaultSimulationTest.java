package io.landfall.raft.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.raft.Patch;
import io.landfall.raft.faults.Violation.Kind;
import io.landfall.raft.harness.Build;
import io.landfall.raft.harness.Flaw;
import io.landfall.raft.harness.Host;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Guarded MicroRaft under seeded faults. `-DfirstSeed` and `-Dseeds` choose other seeds for a longer search.
class FaultSimulationTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 0);
    private static final int SEEDS = Integer.getInteger("seeds", 2_000);
    private static final int THREADS = Integer.getInteger("threads", 4);
    private static final int BATCH = 500;
    private static final int SEEDS_TO_CATCH_A_FLAW = 2_000;

    @Test
    void faultsBreakNoPromise() {
        List<Violation> violations = new ArrayList<>();
        Map<Event, Long> totals = new TreeMap<>();
        long end = FIRST_SEED + SEEDS;
        for (long first = FIRST_SEED; first < end; first += BATCH) {
            for (History history : play(first, Math.min(first + BATCH, end))) {
                history.violation().ifPresent(violations::add);
                Arrays.stream(Event.values()).forEach(event -> totals.merge(event, history.total(event), Long::sum));
            }
        }
        System.out.println(SEEDS + " seeds: " + totals);
        assertThat(violations)
                .as("To replay one: mvn -pl server/guarded-raft test -Dtest='FaultSimulationTest#faultsBreakNoPromise'"
                        + " -Dseeds=1 -Dtrace -DfirstSeed=SEED")
                .isEmpty();
        if (SEEDS >= BATCH) {
            assertThat(totals).as("every kind of event happened").doesNotContainValue(0L);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"EARLY_MESSAGES", "EARLY_FLUSH", "LEASE_READS", "EMPTY_RESTARTS"})
    void aHostThatBreaksARuleIsCaughtBeingUnsafe(Flaw flaw) {
        assertThat(isUnsafe(Host.with(flaw))).isTrue();
    }

    @Test
    void aBuildWithoutAGuardIsCaughtBeingUnsafe() {
        assertThat(Build.without(Patch.NO_OUTSIDER_VOTE).run(() -> isUnsafe(Host.SOUND)))
                .isTrue();
    }

    @Test
    void aSeedAlwaysPlaysTheSameRun() {
        assertThat(summary(1)).isEqualTo(summary(1)).isNotEqualTo(summary(2));
    }

    private static List<History> play(long first, long end) {
        try (ForkJoinPool pool = new ForkJoinPool(THREADS)) {
            return pool.submit(() -> LongStream.range(first, end)
                            .parallel()
                            .mapToObj(seed -> FaultRun.play(seed, Host.SOUND))
                            .toList())
                    .join();
        }
    }

    private static boolean isUnsafe(Host host) {
        return LongStream.range(0, SEEDS_TO_CATCH_A_FLAW)
                .mapToObj(seed -> FaultRun.play(seed, host).violation())
                .anyMatch(found -> found.isPresent() && found.get().kind() == Kind.SAFETY);
    }

    private static List<Long> summary(long seed) {
        History history = FaultRun.play(seed, Host.SOUND);
        return Arrays.stream(Event.values()).map(history::total).toList();
    }
}
