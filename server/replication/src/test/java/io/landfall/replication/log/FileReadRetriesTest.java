package io.landfall.replication.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileReadRetriesTest {
    private final FileReadRetries rereads = new FileReadRetries();
    private int failuresLeft;

    @Test
    void aReadThatFailsForAMomentIsNotDamage() throws IOException {
        failuresLeft = 4;
        ByteBuffer header = ByteBuffer.allocate(3);

        assertThat(rereads.readOrZero(this::read, header, 0, () -> {})).isEqualTo(3);
        assertThat(header.array()).containsOnly(7);
    }

    /// With pauses for each, these would take hours.
    @Test
    void sectorsThatGoOnFailingReadAsZerosOneAtATime() throws IOException {
        failuresLeft = Integer.MAX_VALUE;
        for (long sector = 0; sector < 10_000; sector++) {
            ByteBuffer piece = ByteBuffer.wrap(new byte[] {1, 1, 1});

            assertThat(rereads.readOrZero(this::read, piece, 4096 * sector + 4094, () -> {}))
                    .isEqualTo(2);
            assertThat(piece.array()).containsExactly(0, 0, 1);
        }
    }

    @Test
    void aDiskThatFailsOtherReadsTooIsNotDamage(@TempDir Path log) throws IOException {
        failuresLeft = Integer.MAX_VALUE;
        // A folder opens as a file does, and then fails every read.
        Path newest = Files.createDirectory(log.resolve("NEWEST"));
        FileReadRetries.Read<Integer> read = () ->
                rereads.readOrZero(this::read, ByteBuffer.allocate(3), 0, () -> NewestSegment.requireReadable(log));

        assertThatThrownBy(read::run).isInstanceOf(IOException.class).hasMessageContaining("delete that file");

        Files.delete(newest);
        assertThat(read.run()).isEqualTo(3);
    }

    @Test
    void anOutageThatEndsJustAsTheDiskIsCheckedIsNotDamage() throws IOException {
        failuresLeft = Integer.MAX_VALUE;
        ByteBuffer header = ByteBuffer.allocate(3);

        assertThat(rereads.readOrZero(this::read, header, 0, () -> failuresLeft = 0))
                .isEqualTo(3);
        assertThat(header.array()).containsOnly(7);
    }

    /// The promise is expected to fail: see "Read errors that spare some files can stop groups for good" in
    /// `docs/known-issues.md`.
    @Test
    void knownIssueAPassingErrorOfSegmentsAloneIsTakenForDamage() throws IOException {
        failuresLeft = 100;
        ByteBuffer header = ByteBuffer.allocate(3);
        assertThat(rereads.readOrZero(this::read, header, 0, () -> {})).isEqualTo(3);

        assertThatThrownBy(() -> assertThat(header.array()).containsOnly(7)).isInstanceOf(AssertionError.class);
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
