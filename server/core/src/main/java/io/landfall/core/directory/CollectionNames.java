package io.landfall.core.directory;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// A [Catalog]'s collections by name. A copy shares each bucket with its original until it changes that, so a new
/// version of the catalog does not copy every name. The original must not change once it has been copied.
final class CollectionNames {
    private static final int BUCKETS = 251;

    private final List<Map<String, Integer>> buckets;
    private final BitSet owned = new BitSet();

    CollectionNames() {
        buckets = new ArrayList<>(Collections.nCopies(BUCKETS, Map.of()));
    }

    CollectionNames(CollectionNames original) {
        buckets = new ArrayList<>(original.buckets);
    }

    /// The collection's group, or -1.
    int groupOf(String name) {
        return buckets.get(bucketOf(name)).getOrDefault(name, -1);
    }

    void put(String name, int group) {
        if (groupOf(name) != group) {
            ownBucket(name).put(name, group);
        }
    }

    private Map<String, Integer> ownBucket(String name) {
        int bucket = bucketOf(name);
        if (!owned.get(bucket)) {
            owned.set(bucket);
            buckets.set(bucket, new HashMap<>(buckets.get(bucket)));
        }
        return buckets.get(bucket);
    }

    private static int bucketOf(String name) {
        return Math.floorMod(name.hashCode(), BUCKETS);
    }
}
