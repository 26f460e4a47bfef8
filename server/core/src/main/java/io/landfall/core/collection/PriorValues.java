package io.landfall.core.collection;

import io.landfall.core.model.Change;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.Value;
import io.landfall.core.runtime.SizeLimits;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/// What keys held before one change's puts. The leader logs that with each put, and the history keeps it: a short value
/// itself, and for any other the revision that wrote it. This class looks those up for a reader.
final class PriorValues {
    /// A note starts with one of these, which no encoded [Value] starts with.
    private static final int WAS_ABSENT = 25;

    private static final int HELD = 26;
    private static final int WAS_WRITTEN_AT = 27;

    private static final int MOST_HELD_BYTES = 16;

    /// Finds what a revision wrote to some keys, and their timers. It finds nothing if that is pruned.
    interface History {
        List<Change.Write> writesAt(long revision, Set<Bytes> keys);
    }

    private final List<Change.Write> writes;

    /// By revision and key, the place of the write that wants it.
    private final Map<Long, Map<Bytes, Integer>> wanted = new TreeMap<>();

    private boolean endsAnExpiry;

    /// @param writes the change's, to which this adds what was there before
    PriorValues(List<Change.Write> writes) {
        this.writes = writes;
    }

    static void note(KeyState prior, Encoder out) {
        if (prior.revision() == 0) {
            noteAbsent(out);
        } else if (prior.value().size() <= MOST_HELD_BYTES && !KeyRows.isElsewhere(prior)) {
            noteHeld(prior.value(), out);
        } else {
            out.number(WAS_WRITTEN_AT).number(prior.revision());
        }
    }

    static void noteHeld(Value prior, Encoder out) {
        prior.write(out.number(HELD));
    }

    static void noteAbsent(Encoder out) {
        out.number(WAS_ABSENT);
    }

    /// Skips a note, if one comes next. Formats up to 8 have none.
    static void skip(Decoder in) {
        switch (in.buffer()[in.position()]) {
            case WAS_ABSENT -> in.skipNumbers(1);
            case WAS_WRITTEN_AT -> in.skipNumbers(2);
            case HELD -> {
                in.skipNumbers(1);
                Value.skip(in);
            }
            default -> {}
        }
    }

    /// Call after adding each write.
    ///
    /// @param note empty if it has none
    /// @param created whether it is known without one that the key was absent
    void added(Decoder note, boolean created) {
        Change.Write write = writes.getLast();
        int kind = note.hasMore() ? note.integer() : created ? WAS_ABSENT : 0;
        Long delta = write.delta();
        if (delta != null && write.value() instanceof Value.Int(long sum)) {
            set(writes.size() - 1, new Value.Int(sum - delta));
        } else if (kind == WAS_WRITTEN_AT) {
            wanted.computeIfAbsent(note.number(), _ -> new HashMap<>()).put(write.key(), writes.size() - 1);
        } else if (kind != 0) {
            set(writes.size() - 1, kind == HELD ? Value.read(note) : Value.absent());
        }
    }

    boolean needsHistory() {
        return !wanted.isEmpty();
    }

    void forEachWanted(BiConsumer<Long, Set<Bytes>> visitor) {
        wanted.forEach((revision, keys) -> visitor.accept(revision, keys.keySet()));
    }

    /// The change that was read with these, and what has been looked up for it since.
    Change complete(Change read) {
        return new Change(read.revision(), read.transaction(), writes, read.reversible() && !endsAnExpiry);
    }

    /// One change may replace gigabytes, so those beyond a page's worth stay unknown.
    void lookUp(History history, SizeLimits sizes) {
        long left = sizes.fullBytes();
        for (Map.Entry<Long, Map<Bytes, Integer>> revision : wanted.entrySet()) {
            if (left <= 0) {
                return;
            }
            for (Change.Write found :
                    history.writesAt(revision.getKey(), revision.getValue().keySet())) {
                if (revision.getValue().get(found.key()) instanceof Integer index) {
                    left -= found.value().size();
                    if (left >= 0) {
                        set(index, found.value());
                    }
                } else {
                    endsAnExpiry |= found.timer() != null;
                }
            }
        }
    }

    private void set(int index, Value before) {
        Change.Write write = writes.get(index);
        writes.set(index, new Change.Write(write.key(), write.value(), write.delta(), before));
    }
}
