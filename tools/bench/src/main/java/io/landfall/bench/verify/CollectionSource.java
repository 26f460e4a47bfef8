package io.landfall.bench.verify;

import io.landfall.api.Change;
import io.landfall.api.Entry;
import java.util.function.Consumer;

/// Where collections are read: at their leaders, or in one node's own replicas. A call that is refused, or gets no
/// answer, throws a `LandfallException`.
interface CollectionSource {
    long revision(String collection);

    void forEachChange(String collection, long after, Consumer<Change> visitor);

    void forEachKey(String collection, String prefix, Consumer<Entry> visitor);
}
