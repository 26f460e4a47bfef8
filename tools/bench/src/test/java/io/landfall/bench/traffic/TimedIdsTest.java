package io.landfall.bench.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.UUID;
import org.junit.jupiter.api.Test;

class TimedIdsTest {
    @Test
    void anIdThatIsDrawnAheadIsDatedWhenItIsDue() {
        Arrivals arrivals = new Arrivals(1, 1).withTimedIds(true);
        long first = millisOf(arrivals.nextId());
        double seconds = 0;
        while (seconds < 3_600) {
            seconds = arrivals.nextTime();
        }

        assertThat(millisOf(arrivals.nextId())).isEqualTo(first + (long) (1_000 * seconds));
    }

    private static long millisOf(String id) {
        return UUID.fromString(id).getMostSignificantBits() >>> 16;
    }
}
