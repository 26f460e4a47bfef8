package io.landfall.backup;

import io.landfall.core.model.Erasure;
import io.landfall.core.wire.Bytes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/// Which of one collection's values were erased. A restore leaves them out, since all that it loads stays in the new
/// cluster's files, even if it deletes the key next.
///
/// A backup may hold thousands of prefixes, so a key is looked up once for each length of them.
final class ErasedValues {
    private final Map<Bytes, Long> throughByPrefix = new HashMap<>();
    private final SortedSet<Integer> lengths = new TreeSet<>();

    ErasedValues(List<Erasure> erasures) {
        for (Erasure erasure : erasures) {
            throughByPrefix.merge(erasure.prefix(), erasure.through(), Math::max);
            lengths.add(erasure.prefix().array().length);
        }
    }

    boolean include(Bytes key, long revision) {
        for (int length : lengths) {
            if (length <= key.array().length
                    && revision <= throughByPrefix.getOrDefault(new Bytes(Arrays.copyOf(key.array(), length)), -1L)) {
                return true;
            }
        }
        return false;
    }
}
