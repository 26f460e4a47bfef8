package io.landfall.simulator;

import static io.landfall.simulator.ExpiryTest.expiry;
import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.Outcome;
import io.landfall.api.Reason;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// No write cancels what a key would give back, unless it says so. All times are simulated.
class ExpiryGuardTest {
    private static final String GIVES_BACK = expiry(60, "b", "lane", 2);
    private static final String DELETE = "actions { delete { key: 'hold' } }";

    @AutoClose
    private final Scene scene = new Scene("a", "b");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "actions { put { key: 'hold' int: 7 %s } }",
                "actions { put { key: 'hold' int: 7 ttl { seconds: 900 } %s } }",
                "actions { put { key: 'hold' int: 7 ttl { seconds: 900 } on_expiry { key: 'lane' delta: 2 } %s } }",
                "actions { add { key: 'hold' delta: 1 %s } }",
                "actions { delete { key: 'hold' %s } }",
                "delete_ranges { prefix: 'ho' %s }"
            })
    void aWriteIsLostForGoodUnlessItSaysThatItCancels(String write) {
        scene.commit(part("a", put("hold", 2, GIVES_BACK)));
        assertRefused(scene.submit(part("a", write.formatted(""))));
        replaceTheLeaders();
        assertRefused(scene.submit(part("b", put("order", 1, "")) + part("a", write.formatted(""))));

        scene.commit(part("a", write.formatted("cancel_expiry: true")));

        scene.pass(70);
        assertThat(scene.keys("b")).isEmpty();
    }

    @Test
    void leaveToCancelOneKeyOrRangeCoversNoOther() {
        scene.commit(part("a", put("hold", 2, GIVES_BACK) + put("other", 2, GIVES_BACK)));

        assertRefused(scene.submit(part("a", "actions { delete { key: 'other' cancel_expiry: true } }" + DELETE)));
        assertRefused(scene.submit(
                part("a", "delete_ranges { prefix: 'h' } delete_ranges { prefix: 'o' cancel_expiry: true }")));

        scene.pass(70);
        assertThat(scene.keys("b")).containsExactly("lane=4");
    }

    @Test
    void theSameAddsInAnyOrderExtendItAndAKeyWithoutAddsIsNotGuarded() {
        String credit = "on_expiry { collection: 'b' key: 'credit' delta: 5 }";
        scene.commit(part("a", put("hold", 2, GIVES_BACK + credit) + put("session", 1, "ttl { seconds: 9 }")));

        scene.commit(part("a", put("hold", 3, credit + expiry(90, "b", "lane", 2)) + put("session", 2, "")));

        scene.pass(70);
        assertThat(scene.keys("a")).containsExactly("hold=3", "session=2");
        scene.pass(30);
        assertThat(scene.keys("b")).containsExactly("credit=5", "lane=2");
    }

    @Test
    void addsToADroppedCollectionAreNeitherGuardedNorToBeRepeated() {
        String credit = "on_expiry { key: 'credit' delta: 5 }";
        scene.commit(part("a", put("hold", 2, GIVES_BACK + credit) + put("other", 2, GIVES_BACK)));
        assertThat(scene.call("drop_collection { name: 'b' }").hasCollection()).isTrue();
        scene.pass(3);

        assertRefused(scene.submit(part("a", DELETE)));
        scene.commit(part("a", put("hold", 3, "ttl { seconds: 90 } " + credit) + put("other", 3, "")));

        scene.pass(100);
        assertThat(scene.keys("a")).containsExactly("credit=5", "other=3");
    }

    @Test
    void rowsThatAreLongerThanALeaderLoadsAreGuardedToo() {
        String farAway = expiry(60, "b", "x".repeat(900), 2);
        String text = "actions { put { key: 'hold' text: '" + "y".repeat(9000) + "' " + GIVES_BACK + " } }";
        scene.commit(part("a", text + put("sum", 2, farAway)));
        replaceTheLeaders();

        assertRefused(scene.submit(part("a", DELETE)));
        scene.commit(part("a", text + "actions { add { key: 'sum' delta: 1 cancel_expiry: true } }"));

        assertThat(scene.keys("a")).contains("sum=3");
    }

    @Test
    void aBlindPutDoesNotSlipInBehindAReservationThatIsOnlyStaged() {
        scene.setFaults("stalls { collection: 'a' step: COMMIT }");
        var reserve = scene.startSubmit(part("a", put("hold", 2, GIVES_BACK)));
        scene.pass(1);
        var blind = scene.startSubmit(part("a", put("hold", 7, "")));
        scene.pass(1);
        scene.setFaults("");

        assertThat(reserve.get().getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
        assertRefused(blind.get());
    }

    @Test
    void aWriteAfterAnAtomicCancellationThatHasBeenAnsweredIsNotRefused() {
        scene.commit(part("a", put("hold", 2, GIVES_BACK)));
        scene.setFaults("stalls { collection: 'a' step: COMMIT }");
        scene.commit("atomic: true " + part("a", "actions { add { key: 'hold' delta: 1 cancel_expiry: true } }"));
        var later = scene.startSubmit(part("a", "actions { add { key: 'hold' delta: 1 } }"));
        scene.pass(1);
        scene.setFaults("");

        assertThat(later.get().getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
        assertThat(scene.keys("a")).containsExactly("hold=4");
    }

    @Test
    void aWriteThatCameFromAStaleReadElsewhereMayBeRetried() {
        scene.commit(part("a", put("hold", 2, GIVES_BACK)) + part("b", put("next", 1, "")));
        scene.setFaults("stalls { collection: 'b' step: PEND }");
        var stale = scene.startSubmit(part("a", DELETE) + part("b", "checks { key: 'next' revision: 9 }"));
        scene.pass(1);
        scene.setFaults("");

        assertThat(stale.get().getOutcome().getReason()).isEqualTo(Reason.STALE);
        assertThat(stale.get().getOutcome().getRetryable()).isTrue();
    }

    @Test
    void aPartialGivesBackItsLeaveToCancelSoThatTheRepairLands() {
        scene.commit(part("a", put("hold", 2, GIVES_BACK) + put("quote", 2, GIVES_BACK)));
        scene.makePartial(
                "p",
                "b",
                "a",
                "actions { delete { key: 'hold' cancel_expiry: true } } delete_ranges { prefix: 'q' cancel_expiry: true }");
        var missing = scene.call("lookup { id: 'p' }").getOutcome().getParts(1);
        StringBuilder actions = new StringBuilder();
        missing.getActionsList().forEach(action -> actions.append("actions { " + action + " }"));

        Answer repair = scene.call("submit { id: 'p~repair' " + part("a", actions.toString()) + " }");

        assertThat(repair.getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
        assertThat(scene.keys("a")).containsExactly("p=1");
    }

    @Test
    void anEraseAndADropStillEndIt() {
        scene.commit(part("a", put("hold", 2, GIVES_BACK)) + part("b", put("hold", 2, GIVES_BACK)));
        String cursor = "";
        do {
            Answer step = scene.call("erase { collection: 'a' prefixes: 'hold' cursor: '" + cursor + "' }");
            assertThat(step.hasErase()).as("%s", step).isTrue();
            cursor = step.getErase().getCursor();
        } while (!cursor.isEmpty());

        assertThat(scene.keys("a")).isEmpty();
        assertThat(scene.call("drop_collection { name: 'b' }").hasCollection()).isTrue();
    }

    /// The next ones have nothing in memory.
    private void replaceTheLeaders() {
        scene.pass(3);
        scene.setFaults("step_down: true");
        scene.pass(3);
    }

    private static void assertRefused(Answer answer) {
        Outcome loss = answer.getOutcome();
        assertThat(loss.getReason()).as("%s", answer).isEqualTo(Reason.EXPIRY_PENDING);
        assertThat(loss.getRetryable()).isFalse();
        assertThat(loss.getFate().getFinalLoss()).isEqualTo(loss.getId());
        assertThat(loss.getPartsList().getLast().getKey()).isEqualTo("hold");
        assertThat(loss.getMessage()).contains("gives something back", "cancelExpiry");
    }
}
