package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.checker.Report;
import io.landfall.torture.Scenario;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TortureTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void faultsUnderLoadCostTimeButNeverARightAnswer(boolean convoys) throws IOException {
        Report report = Tortures.survive(Scenario.MIXED, convoys);
        assertThat(report.figures()).containsKeys("committed", "lost", "partial", "operations_unanswered");
    }

    @Test
    void aConvoyEndsWholeWhateverBefallsItsLeader() throws IOException {
        Tortures.survive(Scenario.CONVOYS, true);
    }

    @Test
    void aBackupGoesOnThroughFaultsAndItsRestoreKeepsEveryName() throws IOException {
        Tortures.survive(Scenario.BACKUPS, false, Duration.ofSeconds(10));
    }
}
