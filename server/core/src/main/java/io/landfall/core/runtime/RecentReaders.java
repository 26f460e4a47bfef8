package io.landfall.core.runtime;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.landfall.core.wire.Bytes;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/// The latest notes that the leaders on one thread have made of readers. It never takes more than about 2 MiB, so
/// nobody is charged for it. A note that is dropped, or taken for another name's, costs fairness and never safety.
public final class RecentReaders {
    private static final int MOST_NOTES = 16_384;
    private static final long KEPT_NANOS = MINUTES.toNanos(1);

    /// @param attempts the number of the attempt whose part ended its last run, or 0 if no part has
    /// @param firstKeyHash while it awaits a part, stands for the key that the run read first
    /// @param nanos while it awaits a part, when the run began, and otherwise how long the run took
    public record Note(long sinceMicros, int attempts, int firstKeyHash, long nanos, long notedNanos) {
        public boolean awaitsPart() {
            return attempts == 0;
        }
    }

    private final LinkedHashMap<Long, Note> notes = new LinkedHashMap<>();

    public @Nullable Note get(int group, Bytes name, long nowNanos) {
        Note note = notes.isEmpty() ? null : notes.get(hash(group, name));
        return note != null && nowNanos - note.notedNanos < KEPT_NANOS ? note : null;
    }

    public void put(int group, Bytes name, Note note) {
        notes.putLast(hash(group, name), note);
        if (notes.size() > MOST_NOTES) {
            notes.pollFirstEntry();
        }
    }

    public void remove(int group, Bytes name) {
        if (!notes.isEmpty()) {
            notes.remove(hash(group, name));
        }
    }

    /// FNV-1a.
    private static long hash(int group, Bytes name) {
        long hash = (0xCBF29CE484222325L ^ group) * 0x100000001B3L;
        for (byte next : name.array()) {
            hash = (hash ^ (next & 0xFF)) * 0x100000001B3L;
        }
        return hash;
    }
}
