package io.landfall.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HashChainsTest {
    private static final class Thing extends HashChains.Item {}

    @Test
    void itHoldsExactlyWhatWasAddedAndNotRemovedAsItGrowsAndShrinks() {
        SplittableRandom random = new SplittableRandom(1);
        HashChains<Thing> table = new HashChains<>();
        List<Thing> expected = new ArrayList<>();
        for (int step = 0; step < 6_000; step++) {
            boolean isFilling = step / 1_000 % 2 == 0;
            int hash = random.nextInt(-100, 100);
            if (expected.isEmpty() || random.nextInt(10) < (isFilling ? 8 : 1)) {
                expected.add(new Thing());
                table.add(expected.getLast(), hash);
            } else {
                table.remove(expected.remove(random.nextInt(expected.size())));
                table.shrink();
            }
            List<Thing> found = new ArrayList<>();
            for (Thing thing = table.first(hash); thing != null; thing = table.next(thing)) {
                found.add(thing);
            }
            assertThat(found)
                    .containsExactlyInAnyOrderElementsOf(expected.stream()
                            .filter(thing -> thing.hash == hash)
                            .toList());
            assertThat(table.isEmpty()).isEqualTo(expected.isEmpty());
            if (step % 100 == 0) {
                assertThat(table).containsExactlyInAnyOrderElementsOf(expected);
            }
        }
    }

    @Test
    void keysThatCollideAsJavaHashesThemAreSpreadAndDifferentlyForEachSeed() {
        List<Bytes> keys = IntStream.range(1 << 10, 2 << 10)
                .mapToObj(i ->
                        Bytes.of(Integer.toBinaryString(i).replace("0", "Aa").replace("1", "BB")))
                .toList();

        assertThat(keys.stream().map(Bytes::hashCode).distinct()).hasSize(1);
        assertThat(keys.stream().map(key -> SeededHash.of(key, 1) & 1023).distinct())
                .hasSizeGreaterThan(600);
        assertThat(keys).noneMatch(key -> SeededHash.of(key, 1) == SeededHash.of(key, 2));
    }
}
