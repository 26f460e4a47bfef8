package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.checker.Report;
import io.landfall.torture.Scenario;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class DisguisedSuccessesTest {
    @Test
    void aReplyThatNeverCameAppliesNothingTwice() throws IOException {
        Report report = Tortures.survive(Scenario.DISGUISED_SUCCESSES);
        assertThat(report.figure("committed")).isGreaterThan(10_000);
    }
}
