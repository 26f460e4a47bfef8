package io.landfall.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class FileReadRetriesTest {
    private final FileReadRetries rereads = new FileReadRetries(_ -> this.mayGiveUp);
    private boolean mayGiveUp = true;
    private int failuresLeft;

    @Test
    void aReadThatFailsForAMomentIsNotDamage() throws IOException {
        failuresLeft = 4;
        ByteBuffer header = ByteBuffer.allocate(3);

        assertThat(rereads.readOrZero(this::read, header, 0)).isEqualTo(3);
        assertThat(header.array()).containsOnly(7);
    }

    /// With pauses for each, these would take hours.
    @Test
    void sectorsThatGoOnFailingReadAsZerosOneAtATime() throws IOException {
        failuresLeft = Integer.MAX_VALUE;
        for (long sector = 0; sector < 10_000; sector++) {
            ByteBuffer piece = ByteBuffer.wrap(new byte[] {1, 1, 1});

            assertThat(rereads.readOrZero(this::read, piece, 4096 * sector + 4094))
                    .isEqualTo(2);
            assertThat(piece.array()).containsExactly(0, 0, 1);
        }
    }

    @Test
    void withoutConsentAnErrorIsOutwaitedHoweverOftenItComes() throws IOException {
        failuresLeft = 100;
        mayGiveUp = false;
        ByteBuffer header = ByteBuffer.allocate(3);

        assertThat(rereads.readOrZero(this::read, header, 0)).isEqualTo(3);
        assertThat(header.array()).containsOnly(7);
    }

    private int read(ByteBuffer into, long offset) throws IOException {
        if (failuresLeft-- > 0) {
            throw new IOException("Input/output error at " + offset);
        }
        int count = into.remaining();
        while (into.hasRemaining()) {
            into.put((byte) 7);
        }
        return count;
    }
}
