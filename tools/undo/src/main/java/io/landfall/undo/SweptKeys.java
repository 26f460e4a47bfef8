package io.landfall.undo;

import com.google.protobuf.ByteString;
import io.landfall.api.Change;
import io.landfall.api.DeletedRange;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/// Of the keys that some landings deleted in one collection, those that a deleted range would have taken if they had
/// been there. Its transaction counts as a writer of them, and so does the undo of that, which takes the range back.
final class SweptKeys {
    private static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();

    private final String collection;
    private final NavigableMap<ByteString, Key> deleted = new TreeMap<>(KEY_ORDER);
    private final Map<String, Set<Key>> byName = new HashMap<>();

    SweptKeys(String collection) {
        this.collection = collection;
    }

    void watch(Key key) {
        deleted.put(ByteString.copyFromUtf8(key.key()), key);
    }

    Set<Key> by(String name) {
        return byName.getOrDefault(name, Set.of());
    }

    /// Call for each change in order. Returns the keys that it counts as a writer of, beside those that it wrote.
    Set<Key> note(Change change) {
        String name = Names.withoutRepairs(change.getTransaction());
        Set<Key> swept = new HashSet<>(by(Names.undoneBy(name)));
        for (DeletedRange range : change.getDeletedRangesList()) {
            if (KEY_ORDER.compare(range.getStart(), range.getEnd()) < 0) {
                swept.addAll(deleted.subMap(range.getStart(), range.getEnd()).values());
            }
        }
        if (!swept.isEmpty()) {
            change.getWritesList().forEach(write -> swept.remove(new Key(collection, write.getKey())));
            byName.computeIfAbsent(name, _ -> new HashSet<>()).addAll(swept);
        }
        return swept;
    }
}
