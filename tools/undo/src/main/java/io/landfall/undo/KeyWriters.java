package io.landfall.undo;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/// Who has written one key, in order, and which of those writes an undo has taken back.
final class KeyWriters {
    /// @param undoes the revision of the write that it took back, or 0
    private record Writer(long revision, String id, String name, boolean adds, long undoes) {}

    private final List<Writer> writers = new ArrayList<>();

    /// By name, the first write of each that is neither taken back, nor has taken another back.
    private final Map<String, Writer> standing = new HashMap<>();

    private final Set<String> takenBack = new HashSet<>();

    /// Adds are in the way only of a put's undo. A busy counter has millions, so they are not kept otherwise.
    private boolean keepsAdds;

    void keepAdds() {
        keepsAdds = true;
    }

    /// Call in the order of revisions.
    void add(long revision, String id, boolean adds) {
        if (adds && !keepsAdds) {
            return;
        }
        String name = Names.withoutRepairs(id);
        Writer undone = standing.get(Names.undoneBy(name));
        if (undone != null && undone.adds == adds) {
            standing.remove(undone.name);
            takenBack.add(undone.name);
            writers.add(new Writer(revision, id, name, adds, undone.revision));
        } else {
            writers.add(new Writer(revision, id, name, adds, 0));
            standing.putIfAbsent(name, writers.getLast());
        }
    }

    /// The latest writer that stands in the way of undoing this write. Adds commute, and a write and its undo cancel
    /// out
    /// if both came later.
    Optional<String> inTheWayOf(long revision, boolean adds) {
        for (Writer later : writers.reversed()) {
            if (later.revision <= revision) {
                break;
            }
            if (!(adds && later.adds) && !takenBack.contains(later.name) && later.undoes <= revision) {
                return Optional.of(later.id);
            }
        }
        return Optional.empty();
    }

    KeyWriters copy() {
        KeyWriters copy = new KeyWriters();
        copy.writers.addAll(writers);
        copy.standing.putAll(standing);
        copy.takenBack.addAll(takenBack);
        copy.keepsAdds = keepsAdds;
        return copy;
    }
}
