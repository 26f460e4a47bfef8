package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Reservations that are extended without a client library. All times are simulated.
class ExtendedReservationTest {
    private static final String HOLD = "actions { put { key: 'hold' text: '%s' ttl { seconds: 5 } %s } }";
    private static final String RESERVED = "reserved 2 of lane";
    private static final String ADD = "on_expiry { collection: 'a' key: 'lane' delta: 2 }";

    @AutoClose
    private final Scene scene = new Scene("a", "b");

    @BeforeEach
    void reserve() {
        scene.commit(part("a", put("lane", 8, "") + HOLD.formatted(RESERVED, ADD)));
    }

    @Test
    void anExtensionWithoutItsAddIsRefusedAndTheAmountComesBack() {
        var answer = scene.submit(part("a", HOLD.formatted(RESERVED, "")));
        scene.pass(20);

        assertThat(answer.getFailure().getMessage()).contains("Repeat its add");
        assertThat(scene.keys("a")).containsExactly("lane=10");
    }

    @Test
    void oneWithItsAddGivesTheAmountBackOnce() {
        scene.commit(part("a", HOLD.formatted(RESERVED, ADD)));
        scene.pass(20);

        assertThat(scene.keys("a")).containsExactly("lane=10");
    }

    /// An import sends this for a reservation that an earlier release has let lose its add.
    @Test
    void aKeyThatMustBeAbsentIsNoExtension() {
        scene.commit(part("b", "checks { key: 'hold' revision: 0 } " + HOLD.formatted(RESERVED, "")));

        assertThat(scene.keys("b")).hasSize(1);
    }

    @Test
    void otherTextCancelsTheAddIfItSaysSo() {
        scene.commit(part("a", HOLD.formatted("reserved for Ann", "cancel_expiry: true")));
        scene.pass(20);

        assertThat(scene.keys("a")).containsExactly("lane=8");
    }
}
