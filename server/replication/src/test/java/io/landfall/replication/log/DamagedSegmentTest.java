package io.landfall.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedSegmentTest {
    private static final String NAME = "0000000000001000.log.1.damaged";
    private static final long BASE = 0x1000;
    private static final int BLOCKS = 8;
    private static final int BLOCK_BYTES = Segment.BLOCK_HEADER_BYTES + Integer.BYTES;

    @ParameterizedTest
    @ValueSource(ints = {1, 58})
    void exactlyTheUntouchedBlocksAreReadWhereverTheDamageIs(int damagedBytes, @TempDir Path folder)
            throws IOException {
        byte[] sound = write(folder);
        for (int start = 0; start + damagedBytes <= sound.length; start++) {
            int from = start;
            byte[] damaged = sound.clone();
            IntStream.range(from, from + damagedBytes).forEach(at -> damaged[at] = (byte) ~sound[at]);
            List<Integer> read = new ArrayList<>();

            var _ = DamagedSegment.read(
                    Files.write(folder.resolve(NAME), damaged), (_, block) -> read.add(block.readInt()));

            assertThat(read)
                    .as("with damage from byte %d", from)
                    .isEqualTo(IntStream.range(0, BLOCKS)
                            .filter(block -> startOf(block + 1) <= from || startOf(block) >= from + damagedBytes)
                            .boxed()
                            .toList());
        }
    }

    private static int startOf(int block) {
        return Segment.HEADER_BYTES + block * BLOCK_BYTES;
    }

    private static byte[] write(Path folder) throws IOException {
        try (Disk.File file = new RealDisk(folder).open(NAME)) {
            Segment segment = new Segment(file, BASE, 0x1234_5678_9abc_def0L, 7);
            segment.writeHeader();
            ByteBuffer batch = ByteBuffer.allocate(BLOCKS * BLOCK_BYTES);
            for (int block = 0; block < BLOCKS; block++) {
                var _ = segment.encode(batch, BASE + Segment.HEADER_BYTES, Unpooled.copyInt(block));
            }
            file.write(Segment.HEADER_BYTES, batch.flip());
        }
        return Files.readAllBytes(folder.resolve(NAME));
    }
}
