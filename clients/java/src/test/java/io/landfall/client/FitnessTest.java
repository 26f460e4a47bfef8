package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FitnessTest {
    private static final long TICK = 100;

    private final Fitness fitness = new Fitness(TICK);
    private long now;

    @Test
    void aNearNodeIsLeftAfterTwoWholeTicksAndIsFitOnceItIsHeard() {
        trip(1);
        assertThat(ticksUntilUnfit()).isEqualTo(3);
        fitness.onHeard();
        assertThat(fitness.isFit()).isTrue();
    }

    @Test
    void aFarNodeOrOneThatHasLatelyPausedIsGivenTwoTripsMore() {
        trip(4 * TICK);
        assertThat(ticksUntilUnfit()).isEqualTo(11);
    }

    @Test
    void aPauseIsForgotten() {
        trip(4 * TICK);
        for (int i = 0; i < 40; i++) {
            trip(1);
        }
        assertThat(ticksUntilUnfit()).isEqualTo(3);
    }

    @Test
    void silenceCountsOnlyWhileAPingIsOpen() {
        for (int i = 0; i < 100; i++) {
            fitness.tick();
        }
        assertThat(fitness.isFit()).isTrue();
    }

    @Test
    void otherAnswersDoNotUndoWhatTheNodeHasSaid() {
        fitness.onSaid(true);
        fitness.onHeard();
        assertThat(fitness.isFit()).isFalse();
    }

    private void trip(long nanos) {
        assertThat(fitness.startPing(now)).isTrue();
        now += nanos;
        fitness.onHeard();
        fitness.onPingAnswered(now);
    }

    private int ticksUntilUnfit() {
        assertThat(fitness.startPing(now)).isTrue();
        int ticks = 0;
        for (; fitness.isFit() && ticks < 100; ticks++) {
            assertThat(fitness.startPing(now)).isFalse();
            fitness.tick();
        }
        return ticks;
    }
}
