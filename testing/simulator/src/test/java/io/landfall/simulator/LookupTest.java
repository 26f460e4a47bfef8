package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.Outcome;
import io.landfall.api.Reason;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/// What a lookup and a resolve answer. All times are simulated.
class LookupTest {
    @AutoClose
    private final Scene scene = new Scene("a", "b");

    @Test
    void noNumberOfResolvesRevivesASoldOutName() {
        var _ = scene.call("resolve { id: 'n' }");
        Answer soldOut =
                scene.call("submit { id: 'n~2' " + part("a", "actions { add { key: 'lane' delta: -1 min: 0 } }") + "}");
        assertThat(soldOut.getOutcome().getReason()).isEqualTo(Reason.OUT_OF_BOUNDS);

        for (int attempt = 3; attempt < 40; attempt++) {
            Outcome loss = scene.call("resolve { id: 'n~" + attempt + "' }").getOutcome();

            assertThat(loss.getReason()).isEqualTo(Reason.RESOLVED);
            assertThat(loss.getRetryable()).as(loss.getId()).isFalse();
        }
    }

    @Test
    void anAtomicCommitIsToldWithinAShortDeadlineThoughItsRevisionsAreLate() {
        scene.setFaults("stalls { collection: 'b' step: COMMIT }");
        scene.commit("atomic: true " + part("a", put("k", 1, "")) + part("b", put("k", 1, "")));

        Answer answer = scene.call("deadline_millis: 1000 lookup { id: 't0' }");

        assertThat(answer.getOutcome().getOutcome()).as("%s", answer).isEqualTo(Outcome.Kind.COMMITTED);
        assertThat(answer.getOutcome().getWithoutRevisions()).isTrue();
    }
}
