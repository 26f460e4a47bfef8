package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Groups die under load and are given up. For other seeds, set `giveUp.from` and `giveUp.seeds`.
class GiveUpSeedsTest {
    static LongStream seeds() {
        long from = Long.getLong("giveUp.from", 1);
        return LongStream.range(from, from + Long.getLong("giveUp.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noAnswerIsInvented(long seed) {
        try (GiveUpRun run = new GiveUpRun(seed)) {
            assertThat(run.findings()).as("seed %d", seed).isEmpty();
        }
    }
}
