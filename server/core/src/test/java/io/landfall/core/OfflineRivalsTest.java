package io.landfall.core;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.collection.OfflineCollection;
import io.landfall.core.collection.OfflineRivals;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.model.Action;
import io.landfall.core.model.KeyRange;
import io.landfall.core.model.Part;
import io.landfall.core.model.PartState;
import io.landfall.core.model.RangeDigest;
import io.landfall.core.model.RangeUse;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Draws two parts with keys and ranges. The first outstays its hold, the second is staged, and the collection is
/// exported. Then the second commits in the real collection, which shows whether it overtakes the first.
class OfflineRivalsTest {
    private static final List<Bytes> KEYS =
            Stream.of("a", "b", "c", "d", "e", "f").map(Bytes::of).toList();
    private static final int FIRST = 2;
    private static final int SECOND = 3;

    private final Rivals live = new Rivals();

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("import.seeds", 500));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anImportLandsAPartExactlyIfItsCollectionWould(int seed) {
        Random random = new Random(seed);
        List<Bytes> present = KEYS.stream().filter(_ -> random.nextInt(3) == 0).toList();
        pend(1, present.stream().map(key -> Rivals.put(key, 1)).toList());
        commit(1);
        pend(FIRST, draw(random, present));
        pend(SECOND, draw(random, present));
        live.rig.pass(4_000);
        assertThat(live.partState(SECOND)).isEqualTo(PartState.staged());
        live.rig.elect();
        Map<Ticket, Part> exported = new HashMap<>();
        new OfflineCollection(live.rig.group(), live.rig)
                .openParts()
                .forEach(open -> exported.put(open.ticket(), Part.decode(open.body())));
        OfflineRivals offline = new OfflineRivals(Map.of());

        offline.add(requireNonNull(exported.get(Rivals.ticket(SECOND))));

        assertThat(commit(SECOND)).isInstanceOf(PartState.Committed.class);
        assertThat(offline.overtake(requireNonNull(exported.get(Rivals.ticket(FIRST)))))
                .isEqualTo(!(commit(FIRST) instanceof PartState.Committed));
    }

    private static List<Part.Touch> draw(Random random, List<Bytes> present) {
        List<Part.Touch> touches = new ArrayList<>();
        Bytes key = KEYS.get(random.nextInt(KEYS.size()));
        switch (random.nextInt(5)) {
            case 0 -> touches.add(Rivals.put(key, 2));
            case 1 -> touches.add(new Part.Touch(key, Part.UNCHECKED, new Action.Put(Value.absent())));
            case 2 ->
                touches.add(new Part.Touch(key, Part.UNCHECKED, new Action.Add(1, Long.MIN_VALUE, Long.MAX_VALUE)));
            case 3 -> touches.add(Rivals.check(key, present.contains(key) ? 1 : 0));
            default -> {}
        }
        if (touches.isEmpty() || random.nextBoolean()) {
            int start = random.nextInt(KEYS.size() - 1);
            var range = new KeyRange(KEYS.get(start), KEYS.get(random.nextInt(start + 1, KEYS.size())));
            long sum = present.stream()
                    .filter(range::contains)
                    .mapToLong(each -> RangeDigest.hash(each.array(), 1))
                    .sum();
            touches.add(
                    random.nextBoolean()
                            ? RangeUse.check(range, RangeDigest.ofSum(sum))
                            : RangeUse.deletion(range, KEYS.size(), 1_000));
        }
        return touches;
    }

    private void pend(int number, List<Part.Touch> touches) {
        live.pend(number, touches.toArray(Part.Touch[]::new));
        live.rig.pass(50);
    }

    private PartState commit(int number) {
        live.step(Verb.COMMIT, number);
        live.rig.pass(50);
        return live.partState(number);
    }
}
