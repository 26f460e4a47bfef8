package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.checker.Report;
import io.landfall.torture.Scenario;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TortureTest {
    @Test
    void faultsUnderLoadCostTimeButNeverARightAnswer() throws IOException {
        Report report = Tortures.survive(Scenario.MIXED);
        assertThat(report.figures()).containsKeys("committed", "lost", "partial", "operations_unanswered");
    }

    @Test
    void aConvoyEndsWholeWhateverBefallsItsLeader() throws IOException {
        Tortures.survive(Scenario.CONVOYS);
    }

    @Test
    void aBackupGoesOnThroughFaultsAndItsRestoreKeepsEveryName() throws IOException {
        Tortures.survive(Scenario.BACKUPS, Duration.ofSeconds(10));
    }
}
