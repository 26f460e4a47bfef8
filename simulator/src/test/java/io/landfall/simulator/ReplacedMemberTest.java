package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class ReplacedMemberTest {
    /// Expected to fail: "A group can wait for a dead node that has already been replaced" in the README's known
    /// issues. A change that makes the seed play differently ends this test too, so script the scene then.
    @Test
    void aGroupWithTwoLostDisksDoesNotWaitForANodeThatItHasReplaced() {
        ByteArrayOutputStream told = new ByteArrayOutputStream();
        Simulation.Result result = Simulation.run(44020759, new PrintStream(told, true, StandardCharsets.UTF_8));
        String story = told.toString(StandardCharsets.UTF_8);

        assertThat(story.lines().filter(line -> line.contains("ABANDON, picking node 13")))
                .hasSize(1);
        assertThatThrownBy(() -> assertThat(result.failure()).isNull()).hasMessageContaining("finishes by itself");
        assertThat(story.lines().filter(line -> line.contains("waiting for [13]")))
                .isNotEmpty();
    }
}
