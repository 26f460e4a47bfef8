package io.landfall.server.group;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.wire.Bytes;
import io.landfall.server.monitoring.ManualLoop;
import org.junit.jupiter.api.Test;

class ContentionStatsTest {
    private static final Bytes HOT = Bytes.of("hot");

    private final ManualLoop clock = new ManualLoop();
    private final ContentionStats contention = new ContentionStats();

    @Test
    void nothingIsKeptWhileNobodyLooks() {
        contention.add(HOT, clock);
        assertThat(look().keys()).isEmpty();

        contention.add(HOT, clock);
        clock.run(SECONDS.toNanos(11));
        contention.add(HOT, clock);
        assertThat(look().keys()).isEmpty();
    }

    @Test
    void aKeyWithOneConflictInFiftyIsFoundAmongAHundredThousandOthers() {
        look();
        for (int i = 0; i < 100_000; i++) {
            contention.add(i % 50 == 49 ? HOT : Bytes.of("cold/" + i), clock);
        }

        ContentionStats.Seen seen = look();
        assertThat(seen.count()).isEqualTo(100_000);
        assertThat(seen.keys().getFirst().getKey()).isEqualTo(HOT);
        assertThat(seen.keys().getFirst().getValue()).isBetween(1000.0, 2000.0);
    }

    @Test
    void aKeyThatHasCooledLeavesTheList() {
        look();
        contention.add(HOT, clock);
        assertThat(look().keys()).hasSize(1);
        for (int second = 0; second < 10; second++) {
            clock.run(SECONDS.toNanos(1));
            look();
        }
        assertThat(look().keys()).isEmpty();
    }

    @Test
    void aCountIsThatOfTheLastTenSecondsHoweverHighItWas() {
        look();
        for (int i = 0; i < 1000; i++) {
            contention.add(HOT, clock);
        }
        for (int second = 1; second <= 30; second++) {
            clock.run(SECONDS.toNanos(1));
            contention.add(HOT, clock);

            assertThat(look().keys().getFirst().getValue()).isEqualTo(second < 10 ? 1000 + second : 10);
        }
    }

    private ContentionStats.Seen look() {
        return contention.look(clock.nanoTime());
    }
}
