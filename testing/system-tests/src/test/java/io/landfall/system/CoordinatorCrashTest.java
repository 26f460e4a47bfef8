package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.checker.Report;
import io.landfall.torture.Scenario;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CoordinatorCrashTest {
    /// Half of the default hold, so that a successor finishes well before a rival may take the keys.
    private static final Duration TARGET = Duration.ofSeconds(5);

    @Test
    void aSuccessorFinishesThousandsOfStrandedTransactions() throws IOException {
        assertAllFinished(Tortures.survive(Scenario.COORDINATOR_CRASH, false));
    }

    @Test
    void theyFinishAlsoWhenTheSuccessorDiesHalfWay() throws IOException {
        assertAllFinished(Tortures.survive(Scenario.SUCCESSOR_DIES, false));
    }

    @Test
    void aCoordinatorThatWakesUpChangesNoOutcome() throws IOException {
        assertAllFinished(Tortures.survive(Scenario.COORDINATOR_PAUSED, false));
    }

    private static void assertAllFinished(Report report) {
        assertThat(report.figure("stranded_then_committed") + report.figure("stranded_then_lost"))
                .isGreaterThanOrEqualTo(5800);
        assertThat(report.figures().get("stranded_until_last_outcome_ms"))
                .as("milliseconds from the coordinator's end to the last outcome")
                .isLessThanOrEqualTo(TARGET.toMillis());
    }
}
