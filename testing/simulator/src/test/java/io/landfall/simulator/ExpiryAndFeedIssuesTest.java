package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.Answer;
import io.landfall.api.Outcome;
import io.landfall.api.Retention;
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

    @Test
    void knownIssueTheFeedIsPrunedWhileNoCutCanBeTaken() {
        var _ = scene.cluster.host(0).nodeService().retain(Scene.parse("feed { seconds: 16 }", Retention.class));
        scene.pass(5);
        String cursor = scene.call("cut { follow: true }").getCut().getCursor();
        scene.setFaults("stalls { collection: 'b' step: COMMIT }");
        var _ = scene.startSubmit(part("a", put("k", 1, "")) + part("b", put("k", 1, "")));

        Answer page = scene.call("cluster_changes { cursor: '" + cursor + "' }");
        assertThat(page.hasClusterChanges()).isTrue();
        for (int second = 0; second < 40 && page.hasClusterChanges(); second++) {
            scene.commit(part("a", put("other", second, "")));
            scene.pass(1);
            page = scene.call(
                    "cluster_changes { cursor: '" + page.getClusterChanges().getCursor() + "' }");
        }

        String failure = page.getFailure().getMessage();
        stillBreaks(
                "The feed is pruned while no cut can be taken",
                () -> assertThat(failure).doesNotContain("retention"));
    }

    private static void stillBreaks(String title, ThrowingCallable promise) {
        assertThatThrownBy(promise, "\"%s\" no longer shows", title).isInstanceOf(AssertionError.class);
    }
}
