package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Outcome;
import io.landfall.api.Reason;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Removing a cancelled expiry takes a revision, but changes no key. All times are simulated.
class CancelledExpiryTest {
    @AutoClose
    private final Scene scene = new Scene("a", "b");

    @BeforeEach
    void cancelTwoOfThreeExpiries() {
        scene.commit(part("a", expiring("first", 2) + expiring("second", 6) + expiring("lapses", 100)));
        scene.commit(part("a", put("first", 2, "") + put("second", 2, "")));
    }

    @Test
    void theirRemovalFailsNoCheckOfTheWholeCollection() {
        awaitRevision(4, 10);

        scene.commit(check(2));
        scene.commit(check(3));
        scene.commit(check(4));
        assertStale(0, 1, 5);
    }

    @Test
    void norDoesItUnderALaterLeader() {
        awaitRevision(4, 10);
        scene.pass(10);
        for (Host host : scene.cluster.members()) {
            host.machine.crash();
            host.start();
            scene.pass(10);
        }

        scene.commit(check(2));
        assertStale(1, 5);
    }

    @Test
    void aWriteBetweenRemovalsFailsTheChecksBeforeIt() {
        awaitRevision(3, 4);
        scene.commit(part("a", "revision: 2 " + put("other", 1, "")));
        assertStale(2, 3);
        awaitRevision(5, 6);

        assertStale(2, 3);
        scene.commit(check(4));
    }

    @Test
    void soDoesALapse() {
        awaitRevision(5, 110);

        assertStale(2, 3, 4);
    }

    @Test
    void aRemovalDoesNotOvertakeALateCommitThatCheckedTheCollection() {
        scene.setFaults("stalls { collection: 'a' step: COMMIT }");
        var late = scene.startSubmit(
                "hold {} " + part("b", put("k", 1, "")) + part("a", "revision: 2 " + put("count", 3, "")));
        scene.pass(8);
        scene.setFaults("");

        assertThat(late.get().getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
    }

    private void awaitRevision(long revision, int seconds) {
        scene.pass(seconds);
        assertThat(scene.call("scan { collection: 'a' }").getScan().getRevision())
                .isEqualTo(revision);
    }

    private void assertStale(long... revisions) {
        for (long revision : revisions) {
            assertThat(scene.submit(check(revision)).getOutcome().getReason())
                    .as("a check of %d", revision)
                    .isEqualTo(Reason.STALE);
        }
    }

    private static String check(long revision) {
        return part("a", "revision: " + revision) + part("b", put("k", 1, ""));
    }

    private static String expiring(String key, int seconds) {
        return put(key, 1, "ttl { seconds: " + seconds + " }");
    }
}
