package io.landfall.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.storage.Store.Space;
import org.junit.jupiter.api.Test;

class DiskBudgetTest {
    private static final long MIB = 1 << 20;
    private static final long GIB = 1 << 30;
    private static final long CHECKPOINT_BYTES = 256 * MIB;

    @Test
    void fiveNodesHaveMostOfWhatIsLeftOfALargeDiskEvenAfterABurst() {
        Space laptop = new Space(0, 500 * GIB, 2 * GIB, 0, 0, 0, 0, 0);

        assertThat(new DiskBudget(laptop, 5, CHECKPOINT_BYTES, 0, 100 * MIB).roomBytes())
                .isGreaterThan(2 * GIB * 2 / 3);
    }

    @Test
    void theReserveDoesNotShrinkAsTheNodeFillsItsDisk() {
        Space empty = new Space(0, 500 * GIB, 100 * GIB, 0, 0, 0, 0, 0);
        Space filled = new Space(0, 500 * GIB, GIB, 98 * GIB, 0, 0, 0, 0);

        assertThat(new DiskBudget(filled, 1, CHECKPOINT_BYTES, GIB, 100 * MIB).reserveBytes())
                .isEqualTo(new DiskBudget(empty, 1, CHECKPOINT_BYTES, 0, 100 * MIB).reserveBytes())
                .isEqualTo(CHECKPOINT_BYTES + 900 * MIB);
    }
}
