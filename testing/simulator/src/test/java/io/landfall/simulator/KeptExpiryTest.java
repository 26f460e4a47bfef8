package io.landfall.simulator;

import static io.landfall.simulator.ExpiryTest.expiry;
import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.KeyExpiry;
import io.landfall.api.Outcome;
import io.landfall.api.Reason;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A lapse's add keeps its counter's own expiry. All times are simulated.
class KeptExpiryTest {
    private static final String GIVES_BACK = expiry(60, "b", "lane", 2);

    @AutoClose
    private final Scene scene = new Scene("a", "b", "c");

    /// A leader keeps only a short timer in memory.
    @ParameterizedTest
    @CsvSource({"a, 4", "b, 4", "a, 900", "b, 900"})
    void theCounterKeepsItsDeadlineAndItsAdds(String home, int laneLength) {
        String lane = "l".repeat(laneLength);
        scene.commit(part("a", put("sum", 5, expiry(60, "b", lane, 2))));
        scene.commit(
                part(home, put("first", 1, expiry(5, "a", "sum", 1)) + put("second", 1, expiry(15, "a", "sum", 3))));
        KeyExpiry before = expiryOfSum();

        scene.pass(10);
        assertThat(scene.keys("a")).contains("sum=6");
        assertThat(expiryOfSum()).isEqualTo(before);
        assertThat(scene.submit(part("a", put("sum", 0, ""))).getOutcome().getReason())
                .isEqualTo(Reason.EXPIRY_PENDING);
        scene.setFaults("step_down: true");

        scene.pass(47);
        assertThat(scene.keys("a")).containsExactly("sum=9");
        assertThat(expiryOfSum().getOnExpiryList()).isEqualTo(before.getOnExpiryList());
        scene.pass(8);
        assertThat(scene.keys("a")).isEmpty();
        scene.pass(60);
        assertThat(scene.keys("b")).containsExactly(lane + "=2");
    }

    @Test
    void aCounterWithoutAddsStillExpires() {
        scene.commit(part("a", put("sum", 5, "ttl { seconds: 20 }") + put("hold", 1, expiry(5, "a", "sum", 1))));

        scene.pass(10);
        assertThat(scene.keys("a")).containsExactly("sum=6");
        scene.pass(15);
        assertThat(scene.keys("a")).isEmpty();
    }

    @Test
    void keysThatAddToEachOtherAndAreDueTogetherEachLapseOnce() {
        String counted = "on_expiry { collection: 'c' key: 'lapses' delta: 1 }";
        scene.commit(part("a", put("ping", 0, expiry(5, "b", "pong", 1) + counted))
                + part("b", put("pong", 0, expiry(5, "a", "ping", 1) + counted)));

        scene.pass(60);

        assertThat(scene.keys("c")).containsExactly("lapses=2");
        assertThat(scene.keys("a").size() + scene.keys("b").size())
                .as("the later lapse's add")
                .isOne();
    }

    @Test
    void aCancellationThatWasStagedFirstIsNotUndone() {
        scene.commit(part("a", put("sum", 5, GIVES_BACK)) + part("c", put("hold", 1, expiry(2, "a", "sum", 1))));
        scene.setFaults("stalls { collection: 'a' step: COMMIT }");
        var cancel = scene.startSubmit(part("a", "actions { add { key: 'sum' delta: 10 cancel_expiry: true } }"));
        scene.pass(3);
        scene.setFaults("");

        assertThat(cancel.get().getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
        scene.pass(90);
        assertThat(scene.keys("a")).containsExactly("sum=16");
        assertThat(scene.keys("b")).isEmpty();
    }

    @Test
    void aLaterLeaderFinishesALapseThatWasOnlyStaged() {
        scene.commit(part("a", put("sum", 5, GIVES_BACK)) + part("c", put("hold", 1, expiry(2, "a", "sum", 1))));
        scene.setFaults("stalls { collection: 'a' step: COMMIT }");
        scene.pass(4);
        scene.setFaults("step_down: true stalls { collection: 'a' step: COMMIT }");
        scene.pass(3);
        scene.setFaults("");

        scene.pass(10);
        assertThat(scene.keys("a")).containsExactly("sum=6");
        assertThat(expiryOfSum().getOnExpiryCount()).isOne();
        scene.pass(60);
        assertThat(scene.keys("b")).containsExactly("lane=2");
    }

    @Test
    void moreCountersThanOnePartMayKeepAreAllKept() {
        scene.commit(part(
                "a",
                IntStream.range(0, 200)
                        .mapToObj(i -> put("sum" + i, 0, GIVES_BACK))
                        .collect(joining())));
        scene.commit(part(
                "c",
                IntStream.range(0, 200)
                        .mapToObj(i -> put("hold" + i, 1, expiry(2, "a", "sum" + i, 1)))
                        .collect(joining())));

        scene.pass(10);
        assertThat(scene.keys("a")).hasSize(200).allMatch(key -> key.endsWith("=1"));
        scene.pass(60);
        assertThat(scene.keys("b")).containsExactly("lane=400");
    }

    private KeyExpiry expiryOfSum() {
        return scene.call("read { collection: 'a' keys: 'sum' }")
                .getRead()
                .getEntries(0)
                .getExpiry();
    }
}
