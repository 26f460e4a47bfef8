package io.landfall.core.runtime;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Items that are numbered as they come, and mostly go in that order. They lie in a ring by their numbers, so finding
/// one touches no other object, and neighbours share a cache line. The few that outstay the rest move to a tree.
///
/// Invariant: the ring holds the numbers from `first` to before `end`, and every straggler's is lower.
public final class SequenceMap<V> {
    private static final int FIRST_SLOTS = 8;
    /// A ring up to this size is kept when it empties.
    private static final int KEPT_SLOTS = 512;
    /// The ring grows only while at least one slot in this many is used.
    private static final int SPARSE = 8;

    private @Nullable Object[] ring = new Object[FIRST_SLOTS];
    private long first;
    private long end;
    private int inRing;
    private final NavigableMap<Long, V> stragglers = new TreeMap<>();

    /// @param number not negative, and above all that were added before
    public void add(long number, V item) {
        if (number < end) {
            throw new IllegalArgumentException(number + " cannot follow " + (end - 1));
        }
        while (inRing > 0 && number - first >= ring.length) {
            if (inRing >= ring.length / SPARSE) {
                grow();
            } else {
                long oldest = first;
                stragglers.put(oldest, requireNonNull(remove(oldest)));
            }
        }
        first = inRing == 0 ? number : first;
        end = number + 1;
        ring[slot(number)] = item;
        inRing++;
    }

    public @Nullable V get(long number) {
        if (number >= first) {
            return number < end ? at(number) : null;
        }
        return stragglers.isEmpty() ? null : stragglers.get(number);
    }

    public @Nullable V remove(long number) {
        if (number < first) {
            return stragglers.isEmpty() ? null : stragglers.remove(number);
        }
        V item = get(number);
        if (item != null) {
            ring[slot(number)] = null;
            if (--inRing == 0) {
                first = end;
                ring = ring.length > KEPT_SLOTS ? new Object[FIRST_SLOTS] : ring;
            }
            while (first < end && ring[slot(first)] == null) {
                first++;
            }
        }
        return item;
    }

    public int size() {
        return inRing + stragglers.size();
    }

    public boolean isEmpty() {
        return size() == 0;
    }

    /// A copy, oldest first.
    public List<V> values() {
        List<V> all = new ArrayList<>(size());
        forEach((_, item) -> all.add(item));
        return all;
    }

    interface Visitor<V> {
        void visit(long number, V item);
    }

    /// Oldest first. The visitor must not change the map.
    void forEach(Visitor<V> visitor) {
        stragglers.forEach(visitor::visit);
        for (long number = first; number < end; number++) {
            V item = at(number);
            if (item != null) {
                visitor.visit(number, item);
            }
        }
    }

    private void grow() {
        @Nullable Object[] larger = new Object[2 * ring.length];
        for (long number = first; number < end; number++) {
            larger[(int) number & (larger.length - 1)] = at(number);
        }
        ring = larger;
    }

    @SuppressWarnings("unchecked")
    private @Nullable V at(long number) {
        return (V) ring[slot(number)];
    }

    private int slot(long number) {
        return (int) number & (ring.length - 1);
    }
}
