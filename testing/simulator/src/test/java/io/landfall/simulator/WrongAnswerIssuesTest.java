package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.Answer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/// Answers that are known to mislead, so each promise is expected to fail. All times are simulated.
class WrongAnswerIssuesTest {
    @AutoClose
    private final Scene scene = new Scene("a", "b");

    /// See "A bare revision of another cluster is accepted" among the known issues.
    @Test
    void knownIssueAFollowerOfAnotherClusterSkipsChanges() {
        long saved = scene.submit(part("a", put("old", 1, "")))
                .getOutcome()
                .getParts(0)
                .getRevision();
        try (Scene replacement = new Scene("a")) {
            replacement.commit(part("a", put("skipped", 1, "")));
            replacement.commit(part("a", put("seen", 1, "")));

            Answer page = replacement.call("changes { collection: 'a' after: " + saved + " }");

            assertThat(page.toString()).doesNotContain("skipped");
            assertThatThrownBy(() -> assertThat(page.hasFailure()).isTrue()).isInstanceOf(AssertionError.class);
        }
    }
}
