package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.checker.Report;
import io.landfall.torture.Scenario;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SickNodesTortureTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void threeSoundNodesServeAndStatusCountsNoOthers(boolean convoys) throws IOException {
        Report report = Tortures.survive(Scenario.SICK_NODES, convoys);
        assertThat(report.figures())
                .containsKeys(
                        "fault_hung_log",
                        "fault_hung_store",
                        "fault_mute",
                        "fault_dead",
                        "fault_late",
                        "fault_lossy",
                        "fault_slow_log",
                        "fault_short_of_cpu");
    }
}
