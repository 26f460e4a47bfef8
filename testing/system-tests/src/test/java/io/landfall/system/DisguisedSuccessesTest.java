package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.checker.Report;
import io.landfall.torture.Scenario;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DisguisedSuccessesTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReplyThatNeverCameAppliesNothingTwice(boolean convoys) throws IOException {
        Report report = Tortures.survive(Scenario.DISGUISED_SUCCESSES, convoys);
        assertThat(report.figure("committed")).isGreaterThan(10_000);
    }
}
