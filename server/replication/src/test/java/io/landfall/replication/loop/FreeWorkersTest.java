package io.landfall.replication.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class FreeWorkersTest {
    private static final long MILLI = 1_000_000;
    private static final int PERIOD_MILLIS = 25;

    private final FreeWorkers workers = new FreeWorkers(8, 0);
    private long now;

    @Test
    void aLightLoadEndsOnOneThreadAndASurgeHasAllWithinAFifthOfASecond() {
        run(4_000, 0.3, _ -> 0);
        assertThat(workers.count()).isEqualTo(1);

        run(200, 1, _ -> MILLI);
        assertThat(workers.count()).isEqualTo(8);
    }

    @Test
    void onePauseAddsNoThread() {
        run(4_000, 0.3, _ -> 0);
        run(PERIOD_MILLIS, 0.3, _ -> 3 * MILLI);
        run(PERIOD_MILLIS, 0.3, _ -> 0);
        assertThat(workers.count()).isEqualTo(1);
    }

    @Test
    void whereFewerAlwaysQueueTheyAreTriedForUnderOnePercentOfTheTime() {
        int queuedMillis = run(600_000, 0.5, count -> count < 4 ? MILLI : 0);
        assertThat(queuedMillis).isBetween(1, 3_000);
    }

    @Test
    void everyLoopHasExactlyOneWorker() {
        for (int count = 1; count <= 8; count++) {
            long taken = 0;
            for (int place = 0; place < 8; place++) {
                assertThat(taken & FreeWorkers.loopsOf(place, count)).isZero();
                taken |= FreeWorkers.loopsOf(place, count);
            }
            assertThat(taken).isEqualTo(-1);
        }
    }

    /// Returns for how many milliseconds the turns waited.
    private int run(int millis, double shareOfEach, IntToLongFunction waitNanosByCount) {
        int queuedMillis = 0;
        for (int passed = 0; passed < millis; passed += PERIOD_MILLIS) {
            now += PERIOD_MILLIS * MILLI;
            long waitNanos = waitNanosByCount.applyAsLong(workers.count());
            queuedMillis += waitNanos > 0 ? PERIOD_MILLIS : 0;
            workers.review(waitNanos, shareOfEach * workers.count(), now);
        }
        return queuedMillis;
    }
}
