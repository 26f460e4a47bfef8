package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.simulator.Simulation;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Seeds whose clusters do not settle. See `journal/bugs/eight-seeds-that-wait.md`.
class WaitingSeedsTest {
    @ParameterizedTest
    @CsvSource({
        "1047783, A drain can wait for a node that has not learned",
        "1049763, A node can stay empty or unconfirmed",
        "1057948, Draining every founder can stall"
    })
    void knownIssueTheClusterSettles(long seed, String title) throws IOException {
        Simulation.Result result = Simulation.run(seed, null);
        KnownIssue.stillBreaks(
                title, () -> assertThat(String.valueOf(result.failure())).doesNotContain("waited in vain"));
    }
}
