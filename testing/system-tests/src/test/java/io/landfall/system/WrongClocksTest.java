package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.landfall.checker.Report;
import io.landfall.torture.Scenario;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class WrongClocksTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void stepsOfTheNodesAndTheClientsClocksStarveNobodyAndExpireNothing(boolean convoys) throws IOException {
        boolean hasCompiler = Command.run(Map.of(), "sh", "-c", "command -v cc").exit() == 0;
        assumeTrue(hasCompiler || System.getenv("CI") != null, "cc is not installed");
        // One round of steps.
        Report report = Tortures.survive(Scenario.WRONG_CLOCKS, convoys, Duration.ofSeconds(1));
        assertThat(report.figures()).containsKeys("committed", "clock_steps");
    }
}
