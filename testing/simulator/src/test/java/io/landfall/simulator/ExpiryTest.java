package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.landfall.api.Outcome;
import io.landfall.api.Retention;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/// All times are simulated.
class ExpiryTest {
    @AutoClose
    private final Scene scene = new Scene("a", "b");

    @Test
    void aKeyLapsesSoonAfterItsTimeInOneChangeAndThenTheCollectionIsIdle() {
        String submit = "submit { id: 'same' " + part("a", put("hold", 2, expiry(5, "b", "lane", 2))) + " }";
        scene.call(submit);
        scene.pass(4.5);
        assertThat(scene.call(submit).getOutcome().getReplay()).isTrue();
        assertThat(scene.keys("a")).containsExactly("hold=2");
        scene.pass(2);

        assertThat(scene.keys("a")).isEmpty();
        assertThat(scene.keys("b")).containsExactly("lane=2");
        assertThat(scene.call("changes { collection: 'a' }").getChanges().getChangesList())
                .hasSize(2)
                .allMatch(change -> change.getWritesCount() == 1);
        scene.pass(20);
        long rounds = scene.count("round");
        scene.pass(60);
        assertThat(scene.count("round") - rounds).isLessThan(roundsOfAnIdleMinute() + 60);
    }

    @Test
    void changesOfLeaderAndARestartOfAllNodesDoNotStartItsTimeAgain() {
        scene.commit(part("a", put("hold", 2, expiry(60, "a", "lane", 2))));
        for (int i = 0; i < 4; i++) {
            scene.pass(10);
            scene.setFaults("step_down: true");
        }
        scene.pass(10);
        assertThat(scene.keys("a")).containsExactly("hold=2");
        scene.cluster.members().forEach(host -> host.machine.losePower());
        scene.cluster.members().forEach(Host::start);
        scene.pass(45);

        assertThat(scene.keys("a")).containsExactly("lane=2");
    }

    @Test
    void anAddThatCannotApplyKeepsOnlyItsOwnKeysUntilItCan() {
        scene.commit(part("a", "actions { put { key: 'text' text: 'x' } }" + put("full", Long.MAX_VALUE - 1, "")));
        scene.commit(part(
                "a",
                IntStream.range(0, 4000)
                        .mapToObj(n ->
                                put("hold/" + n, 1, expiry(1, "a", n < 2 ? "full" : n % 2 == 0 ? "text" : "lane", 1)))
                        .collect(joining())));
        scene.pass(5);
        assertThat(scene.keys("a"))
                .contains("lane=1999", "full=" + Long.MAX_VALUE)
                .hasSize(3 + 1 + 1999);
        assertThat(scene.count("lapse_stuck")).isGreaterThanOrEqualTo(2000);

        scene.commit(part("a", put("text", 0, "") + put("full", 0, "")));
        scene.pass(40);
        assertThat(scene.keys("a")).containsExactly("full=1", "lane=1999", "text=1999");
    }

    @Test
    void manyCountersThatTakeNoAddDoNotDelayOtherKeysByARoundEach() {
        scene.commit(part(
                "a",
                IntStream.range(0, 250)
                                .mapToObj(n -> "actions { put { key: 'text/%d' text: 'x' } }".formatted(n)
                                        + put("hold/" + n, 1, expiry(5, "a", "text/" + n, 1)))
                                .collect(joining())
                        + put("sound", 1, expiry(5, "a", "lane", 1))));
        delayEveryLink(35);

        scene.pass(9);

        assertThat(scene.keys("a")).contains("lane=1").hasSize(501);
    }

    @Test
    void aLapseThatFailsTwiceIsTriedAgainAlthoughALaterTimerIsNotDue() {
        scene.commit(part(
                "a",
                put("full", Long.MAX_VALUE, "")
                        + put("hold", 1, expiry(1, "a", "full", 1))
                        + put("later", 1, "ttl { seconds: 3600 }")));
        scene.pass(40);

        scene.commit(part("a", put("full", 0, "")));
        scene.pass(40);

        assertThat(scene.keys("a")).containsExactly("full=1", "later=1");
    }

    @Test
    void aCollectionIsIdleOnceTheTimerAfterARetriedOneHasLapsed() {
        scene.commit(part(
                "a",
                put("full", Long.MAX_VALUE, "")
                        + put("hold", 1, expiry(1, "a", "full", 1))
                        + put("later", 1, "ttl { seconds: 50 }")));
        scene.pass(5);
        scene.commit(part("a", put("full", 0, "")));
        scene.pass(70);
        assertThat(scene.keys("a")).containsExactly("full=1");

        long rounds = scene.count("round");
        scene.pass(60);

        assertThat(scene.count("round") - rounds).isLessThan(roundsOfAnIdleMinute() + 30);
    }

    @Test
    void aLockedKeyDelaysNoOtherKey() {
        scene.commit(part("a", put("hold", 1, "ttl { seconds: 2 }") + put("other", 1, "ttl { seconds: 2 }")));
        lock("a", "hold", "b");

        scene.pass(4);

        assertThat(scene.count("lapse")).isOne();
        scene.setFaults("");
        scene.pass(10);
        assertThat(scene.keys("a")).containsExactly("hold=7");
    }

    @Test
    void aLockedCounterDelaysOnlyTheKeysThatAddToIt() {
        scene.commit(part("a", put("hold", 1, expiry(2, "a", "lane", 1)) + put("other", 1, expiry(2, "a", "free", 1))));
        lock("a", "lane", "b");

        scene.pass(6);

        assertThat(scene.count("lapse")).isOne();
        scene.setFaults("");
        scene.pass(10);
        assertThat(scene.keys("a")).containsExactly("free=1", "lane=8");
    }

    @Test
    void soDoesACounterThatAnOrdinaryTransactionHasStaged() {
        scene.commit(part("a", put("hold", 1, expiry(2, "a", "lane", 1)) + put("other", 1, expiry(2, "a", "free", 1))));
        scene.setFaults("stalls { collection: 'b' step: PEND }");
        var _ = scene.startSubmit("hold { seconds: 60 } timeout { seconds: 25 } " + part("a", put("lane", 7, ""))
                + part("b", put("order", 1, "")));

        scene.pass(6);

        assertThat(scene.count("lapse")).isOne();
        scene.setFaults("");
        scene.pass(10);
        assertThat(scene.keys("a")).containsExactly("free=1", "lane=8");
    }

    @Test
    void aKeyLapsesThoughStagingTakesSeconds() {
        scene.commit(part("a", put("hold", 1, expiry(40, "b", "lane", 1))));
        for (int millis = 50; millis <= 800; millis += 50) {
            delayEveryLink(millis);
            scene.pass(2);
        }

        scene.pass(40);

        assertThat(scene.keys("b")).containsExactly("lane=1");
    }

    @Test
    void aRetentionCoversTheOutcomeOfALapse() {
        keepOutcomesForTenSeconds();
        scene.commit(part("a", put("hold", 1, "ttl { seconds: 1 }")));
        scene.pass(3);
        String lookup = "lookup { id: '%s' }"
                .formatted(scene.call("changes { collection: 'a' }")
                        .getChanges()
                        .getChanges(1)
                        .getTransaction());
        assertThat(scene.call(lookup).getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);

        scene.pass(20);

        assertThat(scene.call(lookup).getFailure().getMessage()).contains("retention");
    }

    @Test
    void aLeaderWhoseClockIsBehindTheRetentionStillEndsTimers() {
        keepOutcomesForTenSeconds();
        scene.commit(part("a", put("hold", 1, "ttl { seconds: 2 }")));
        scene.cluster.members().forEach(host -> host.machine.skewClocks(-3_600_000_000L, 1));

        scene.pass(10);

        assertThat(scene.keys("a")).isEmpty();
    }

    @Test
    void anAddToAKeyThatExpiresAtTheSameTimeIsNotLost() {
        scene.commit(part("a", put("first", 1, expiry(1, "a", "second", 5)) + put("second", 1, "ttl { seconds: 1 }")));
        scene.pass(10);

        assertThat(scene.call("changes { collection: 'a' }").getChanges().getChangesList().stream()
                        .flatMap(change -> change.getWritesList().stream())
                        .filter(write -> write.getKey().equals("second"))
                        .map(write -> write.hasInt() ? String.valueOf(write.getInt()) : "deleted")
                        .toList())
                .isIn(List.of("1", "6", "deleted"), List.of("1", "deleted", "5"));
    }

    @Test
    void aPartialGivesBackThePutWithItsExpiry() {
        String put = put("hold", 2, expiry(9, "a", "lane", 2));
        scene.setFaults("stalls { collection: 'b' step: COMMIT }");
        var booking = scene.startSubmit(
                "hold {} " + part("a", put("order", 1, "")) + part("b", "checks { key: 'hold' }" + put));
        scene.pass(2);
        var rival = scene.startSubmit(part("b", "checks { key: 'hold' }" + put("hold", 7, "")));
        scene.pass(2);
        scene.setFaults("");

        Outcome partial = booking.get().getOutcome();
        assertThat(rival.get().getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
        assertThat(partial.getParts(1).getActionsList())
                .map(action ->
                        "actions { " + TextFormat.shortDebugString(action).replace('"', '\'') + " }")
                .containsExactly(put);
        scene.pass(20);
        assertThat(scene.keys("b")).containsExactly("hold=7");
    }

    @Test
    void mistakesAreRefusedInWords() {
        assertThat(refusal("ttl {}")).contains("at least 1 ms");
        assertThat(refusal("on_expiry { key: 'lane' }")).contains("needs a ttl");
        assertThat(refusal("ttl { seconds: -1 }")).contains("the ttl must be between");
        assertThat(refusal("ttl { seconds: 999999999999 }")).contains("the ttl must be between");
        assertThat(refusal(expiry(1, "a", "hold", 1))).contains("name another key");
        assertThat(refusal(expiry(1, "a", "", 1))).contains("must not be empty");
        assertThat(refusal(expiry(1, "none", "lane", 1))).contains("no collection 'none'");
        assertThat(refusal(expiry(1, "a", "lane", 1) + "on_expiry { key: 'lane' }"))
                .contains("twice");
        assertThat(refusal("ttl { seconds: 1 }" + "on_expiry { key: 'lane' }".repeat(9)))
                .contains("8 adds");
        assertThat(scene.keys("a")).isEmpty();
    }

    private void delayEveryLink(int millis) {
        for (int link = 0; link < 25; link++) {
            if (link / 5 != link % 5) {
                scene.world.wires().delay(link / 5, link % 5, Duration.ofMillis(millis));
            }
        }
    }

    /// By an atomic transaction whose other part does not arrive.
    private void lock(String collection, String key, String stalled) {
        scene.setFaults("stalls { collection: '" + stalled + "' step: PEND }");
        var _ = scene.startSubmit("atomic: true timeout { seconds: 25 } " + part(collection, put(key, 7, ""))
                + part(stalled, put("order", 1, "")));
    }

    private void keepOutcomesForTenSeconds() {
        var set = scene.cluster.host(0).nodeService().retain(Scene.parse("outcomes { seconds: 10 }", Retention.class));
        scene.pass(5);
        assertThat(set).isCompleted();
    }

    private static long roundsOfAnIdleMinute() {
        try (Scene idle = new Scene("a", "b")) {
            long rounds = idle.count("round");
            idle.pass(60);
            return idle.count("round") - rounds;
        }
    }

    private String refusal(String fields) {
        return scene.submit(part("a", put("hold", 1, fields))).getFailure().getMessage();
    }

    static String expiry(int seconds, String collection, String key, long delta) {
        return "ttl { seconds: %d } on_expiry { collection: '%s' key: '%s' delta: %d }"
                .formatted(seconds, collection, key, delta);
    }
}
