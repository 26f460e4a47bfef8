package io.landfall.replication.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiskNumberTest {
    @Test
    void aDiskThatHasForgottenDrawsNoneOfItsEarlierNumbers() {
        SplittableRandom random = new SplittableRandom(1);
        long run = NodeIncarnation.draw(random);
        var saved = new NodeIncarnation.Saved(run, List.of(7, NodeIncarnation.diskOf(run)), List.of());

        assertThat(IntStream.generate(() -> saved.anotherDisk(random))
                        .limit(1_000_000)
                        .filter(saved.disks()::contains))
                .isEmpty();
    }
}
