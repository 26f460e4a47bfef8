package io.landfall.replication.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopLoadTest {
    private static final long MILLI = 1_000_000;

    private final LoopLoad load = new LoopLoad(4, 0);
    private long now;

    @Test
    void loopsThatQueueForTheSharedThreadGetTheirOwnWithinFiftyMilliseconds() {
        work(1000, 0.3, 0.1);
        assertThat(load.isLight()).isTrue();

        work(50, 0.6, 0.8);
        assertThat(load.isLight()).isFalse();
    }

    @Test
    void onePauseDoesNotEndALightSpell() {
        work(1000, 0.3, 0.1);
        load.addTurn(now - 15 * MILLI, now, now);

        assertThat(work(100, 0.3, 0.1)).isEqualTo(100);
    }

    @Test
    void whereSharingAlwaysQueuesItIsTriedForLessThanATenthOfTheTime() {
        assertThat(work(10_000, 0.6, 0.8)).isBetween(1, 1000);
    }

    @Test
    void aBusyNodeTakesItsWholeBeatAndNeverTriesOneThreadEvenInAShortLull() {
        work(1000, 1.6, 0.1);
        assertThat(load.beatShare()).isEqualTo(1);

        assertThat(work(5000, 1.6, 0.1) + work(60, 0, 0)).isZero();
    }

    @Test
    void busyLoopsTakeNoBeatWhileTheMachineHasCoresToSpare() {
        work(1000, 1.6, 0.1);
        load.setCoreShortage(0);
        assertThat(load.beatShare()).isZero();
        load.setCoreShortage(0.5);
        assertThat(load.beatShare()).isEqualTo(0.5);
    }

    /// Takes four turns in each millisecond, and returns in how many of those the load was light.
    private int work(int millis, double threads, double waitMillis) {
        int light = 0;
        for (int left = 4 * millis; left > 0; left--) {
            now += MILLI / 4;
            long start = now - (long) (threads * MILLI / 4);
            load.addTurn(start - (long) (waitMillis * MILLI), start, now);
            light += load.isLight() ? 1 : 0;
        }
        return light / 4;
    }
}
