package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.Answer;
import io.landfall.api.Outcome;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/// Promises that are expected to fail, each under its title in `docs/known-issues.md`. All times are simulated.
class ExpiryAndFeedIssuesTest {
    @AutoClose
    private final Scene scene = new Scene("a", "b");

    @Test
    void knownIssueACancelledExpiryFailsACheckOfTheWholeCollection() {
        scene.commit(part("a", put("k", 1, "ttl { seconds: 2 }")));
        scene.commit(part("a", put("k", 2, "")));
        String check = part("a", "revision: 2") + part("b", put("k", 1, ""));
        scene.commit(check);
        scene.pass(5);

        Answer answer = scene.submit(check);

        assertThat(answer.hasOutcome()).isTrue();
        stillBreaks(
                "Removing a cancelled expiry fails a check of the whole collection",
                () -> assertThat(answer.getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED));
    }

    private static void stillBreaks(String title, ThrowingCallable promise) {
        assertThatThrownBy(promise, "\"%s\" no longer shows", title).isInstanceOf(AssertionError.class);
    }
}
