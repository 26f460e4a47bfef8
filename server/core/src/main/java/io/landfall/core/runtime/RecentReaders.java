package io.landfall.core.runtime;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.landfall.core.wire.Bytes;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/// The latest notes that the leaders on one thread have made of readers. It never takes more than about 2 MiB, so
/// nobody is charged for it. A note that is dropped, or taken for another name's, costs fairness and never safety.
public final class RecentReaders {
    private static final int MOST_NOTES = 16_384;
    private static final int ENDINGS = 4 * MOST_NOTES;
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

    /// How many notes have each ending of a hash. Most names have no note, and this says so in one load.
    private char[] byEnding = {};

    public @Nullable Note get(int group, Bytes name, long nowNanos) {
        long hash = hash(group, name);
        Note note = mayHave(hash) ? notes.get(hash) : null;
        return note != null && nowNanos - note.notedNanos < KEPT_NANOS ? note : null;
    }

    public void put(int group, Bytes name, Note note) {
        long hash = hash(group, name);
        byEnding = byEnding.length == 0 ? new char[ENDINGS] : byEnding;
        if (notes.putLast(hash, note) == null) {
            byEnding[ending(hash)]++;
        }
        if (notes.size() > MOST_NOTES) {
            byEnding[ending(notes.pollFirstEntry().getKey())]--;
        }
    }

    public void remove(int group, Bytes name) {
        long hash = hash(group, name);
        if (mayHave(hash) && notes.remove(hash) != null) {
            byEnding[ending(hash)]--;
        }
    }

    private boolean mayHave(long hash) {
        return byEnding.length > 0 && byEnding[ending(hash)] > 0;
    }

    private static int ending(long hash) {
        return (int) hash & (ENDINGS - 1);
    }

    private static long hash(int group, Bytes name) {
        return SeededHash.wide(name, group);
    }
}
