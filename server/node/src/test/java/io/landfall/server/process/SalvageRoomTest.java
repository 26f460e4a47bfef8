package io.landfall.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/// `DamagedDisksTest` has a salvage that waits on a real disk.
class SalvageRoomTest {
    private static final long GIB = 1 << 30;

    @Test
    void aSalvageThatFilledTheDiskIsNotTriedAgainInTheSameRoom() {
        assertThat(SalvageRoom.needed(GIB, 4096, 2 * GIB)).isGreaterThan(2 * GIB);
    }

    @Test
    void aSalvageThatWasOnlyInterruptedNeedsNoMoreThanBefore() {
        assertThat(SalvageRoom.needed(GIB, GIB, 2 * GIB))
                .isEqualTo(SalvageRoom.needed(GIB, 2 * GIB, 2 * GIB))
                .isBetween(GIB, 2 * GIB);
    }
}
