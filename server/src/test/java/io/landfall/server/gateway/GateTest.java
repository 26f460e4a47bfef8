package io.landfall.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.server.Limits;
import org.junit.jupiter.api.Test;

class GateTest {
    private static final int MANY = 10_000;

    private final Gate gate = new Gate(0, 1);
    private long nowNanos;

    @Test
    void callsThatPileUpCloseNothingWhileCommitsAreFast() {
        commitFor(50, 10);
        assertThat(admits(Limits.CALLS_IN_FLIGHT - 1, false)).isTrue();
        assertThat(admits(Limits.CALLS_IN_FLIGHT, true)).isFalse();
    }

    @Test
    void nodesThatAreFarApartAreNotOverloaded() {
        commitFor(50, 400);
        assertThat(admits(MANY, false)).isTrue();
    }

    @Test
    void slowCommitsShutOutNewWorkBeforeWorkThatHasBegun() {
        commitFor(1, 10);
        commitFor(1, 500);
        assertThat(admits(MANY, false)).isFalse();
        assertThat(admits(MANY, true)).isTrue();
    }

    @Test
    void itNeverShutsAltogether() {
        commitFor(1, 10);
        commitFor(100, 500);
        assertThat(admits(300, false)).isTrue();
        assertThat(admits(1_000, true)).isFalse();
    }

    @Test
    void itOpensAgainEvenIfNothingCommits() {
        commitFor(1, 10);
        commitFor(100, 500);
        for (int review = 0; review < 50; review++) {
            review();
        }
        assertThat(admits(Limits.CALLS_IN_FLIGHT - 1, false)).isTrue();
    }

    private void commitFor(int reviews, long waitMillis) {
        for (int review = 0; review < reviews; review++) {
            for (int commit = 0; commit < 200; commit++) {
                gate.committed(MILLISECONDS.toNanos(waitMillis));
            }
            review();
        }
    }

    private void review() {
        nowNanos += MILLISECONDS.toNanos(100);
        admits(MANY, false);
    }

    private boolean admits(int inFlight, boolean begun) {
        return gate.admits(inFlight, begun, nowNanos);
    }
}
