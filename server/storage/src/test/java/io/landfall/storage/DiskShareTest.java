package io.landfall.storage;

import static io.landfall.storage.DiskShare.STEPS_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.DoubleSummaryStatistics;
import org.junit.jupiter.api.Test;

class DiskShareTest {
    private final DiskShare disk = new DiskShare();

    @Test
    void aDiskThatIsAlwaysSlowIsUsedInFull() {
        assertThat(run(100, 20).getMin()).isEqualTo(1);
    }

    @Test
    void oneSlowSyncAmongManyChangesNothing() {
        run(5, 0.4);
        disk.noteLogSync(30_000_000);
        assertThat(run(1, 0.4).getMin()).isEqualTo(1);
    }

    @Test
    void theStoreGivesWayWhileTheLogIsSlowAndThenRecovers() {
        run(5, 0.4);
        run(1, 10);
        assertThat(run(8, 10).getMax()).isEqualTo(DiskShare.LEAST);
        run(2, 0.4);
        assertThat(disk.step()).isEqualTo(1);
    }

    @Test
    void aLogThatStaysSlowDoesNotStarveTheStore() {
        run(5, 0.4);
        run(12, 10);
        assertThat(run(60, 10).getMin()).isGreaterThanOrEqualTo(DiskShare.ENOUGH);
        assertThat(run(1, 10).getMin()).isEqualTo(1);
    }

    @Test
    void aLogThatFallsQuietLeavesTheDiskToTheStore() {
        run(5, 0.4);
        run(2, 10);
        for (int step = 0; step < 2 * STEPS_PER_SECOND; step++) {
            disk.step();
        }
        assertThat(disk.step()).isEqualTo(1);
    }

    private DoubleSummaryStatistics run(int seconds, double syncMillis) {
        DoubleSummaryStatistics shares = new DoubleSummaryStatistics();
        for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
            for (double at = 0; at < 1000.0 / STEPS_PER_SECOND; at += Math.max(1, syncMillis)) {
                disk.noteLogSync((long) (syncMillis * 1e6));
            }
            shares.accept(disk.step());
        }
        return shares;
    }
}
