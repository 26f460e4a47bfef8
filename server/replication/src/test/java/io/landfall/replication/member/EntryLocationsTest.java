package io.landfall.replication.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EntryLocationsTest {
    private record Added(LogBlock block, int offset, int size) {
        LogIndex.Location location() {
            return new LogIndex.Location(block.position(), offset, size);
        }
    }

    @Test
    void everyEntryIsFoundAfterAnyMixOfAddingSyncingAndDropping() {
        Random random = new Random(1);
        EntryLocations locations = new EntryLocations();
        List<Added> expected = new ArrayList<>();
        Queue<LogBlock> unsynced = new ArrayDeque<>();
        for (int step = 0; step < 2000; step++) {
            int some = random.nextInt(8) == 0 ? expected.size() : random.nextInt(expected.size() + 1);
            switch (random.nextInt(5)) {
                case 0 -> {
                    locations.dropFirst(some);
                    expected.subList(0, some).clear();
                }
                case 1 -> {
                    locations.keepFirst(expected.size() - some);
                    expected.subList(expected.size() - some, expected.size()).clear();
                }
                case 2 -> {
                    for (int left = random.nextInt(unsynced.size() + 1); left > 0; left--) {
                        unsynced.remove().becomeDurable(random.nextLong(LogBlock.NOT_YET));
                    }
                }
                default -> {
                    for (int left = 128 * random.nextInt(5) + random.nextInt(2); left > 0; left--) {
                        var added = new Added(
                                new LogBlock(), random.nextInt(Integer.MAX_VALUE), random.nextInt(Integer.MAX_VALUE));
                        locations.add(added.block(), added.offset(), added.size());
                        expected.add(added);
                        unsynced.add(added.block());
                    }
                }
            }
            assertThat(IntStream.range(0, locations.count())
                            .mapToObj(locations::location)
                            .toList())
                    .isEqualTo(expected.stream().map(Added::location).toList());
            assertThat(locations.durableCount())
                    .isEqualTo(expected.stream()
                            .filter(added -> added.block().isDurable())
                            .count());
        }
    }
}
