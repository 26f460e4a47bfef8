package io.landfall.replication.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopLoadTest {
    private static final long MILLI = 1_000_000;

    private final LoopLoad load = new LoopLoad(4, 0);
    private long now;

    @Test
    void aBurstGivesEachLoopItsThreadWithinFortyMilliseconds() {
        work(1000, 0.1);
        assertThat(load.isLight()).isTrue();

        work(40, 0.95);
        assertThat(load.isLight()).isFalse();
    }

    @Test
    void aMiddlingLoadLeavesTheLoopsWhereTheyAre() {
        work(2000, 0.7);
        assertThat(load.isLight()).isTrue();

        work(100, 2);
        work(2000, 0.7);
        assertThat(load.isLight()).isFalse();
    }

    @Test
    void aShortLullDoesNotBringABusyNodeBackToOneThreadButALongOneDoes() {
        work(1000, 1.5);
        work(60, 0);
        assertThat(load.isLight()).isFalse();

        work(1000, 0.4);
        assertThat(load.isLight()).isTrue();
    }

    private void work(int millis, double threads) {
        for (int left = millis; left > 0; left--) {
            now += MILLI;
            load.addTurn(now - (long) (threads * MILLI), now);
        }
    }
}
