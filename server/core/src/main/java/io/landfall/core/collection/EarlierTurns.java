package io.landfall.core.collection;

import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.RecentReaders;
import io.landfall.core.runtime.RecentReaders.Note;
import io.landfall.core.wire.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// What a leader has seen of the readers that may have to try again: how old each is, and how long it takes from
/// a read to its part. A retry's turn rests on that, and needs no word from its caller.
final class EarlierTurns {
    /// A first run may only have stood in another key's line. A retry is at the head of that line.
    private static final int RUNS_IN_VAIN = 2;

    private final GroupContext context;
    private final RecentReaders readers;

    /// Most collections never have a reader that must try again, and so need not look for notes.
    private boolean hasNoted;

    EarlierTurns(GroupContext context) {
        this.context = context;
        readers = context.recentReaders();
    }

    /// A retry is as old as the ledger has made its parts, also if its caller gives no age.
    long sinceMicros(Bytes name, long givenMicros) {
        return noteOf(name) instanceof Note note ? Math.min(givenMicros, note.sinceMicros()) : givenMicros;
    }

    /// How long its function took last time. 0 unless that run ended in the part of a second or later attempt, and no
    /// turn has run out since. So each long turn takes an attempt, and a name that only reads earns none.
    long neededNanos(Bytes name) {
        return noteOf(name) instanceof Note note && note.attempts() >= RUNS_IN_VAIN ? Math.max(1, note.nanos()) : 0;
    }

    /// The turn ended without a part. Its function may still be running, or its reader may have gone. An age outlasts
    /// one short turn of that kind, and after that only a part brings it back.
    void ranOut(Turn turn) {
        Note note = noteOf(turn.name);
        boolean keepsAge = note != null && !note.awaitsPart() && !turn.isLate();
        Note ofSameRun = note != null && isSameRun(note, turn) ? note : null;
        put(
                turn.name,
                new Note(
                        keepsAge ? turn.sinceMicros : Long.MAX_VALUE,
                        0,
                        ofSameRun != null ? ofSameRun.firstKeyHash() : firstKeyHash(turn),
                        ofSameRun != null ? ofSameRun.nanos() : turn.firstBeganNanos,
                        context.nanoTime()));
    }

    /// The turn's part has come, and may yet lose. A first attempt with the same age as its turn needs no note.
    /// Nor does a joint's part, which ends its turn only as it commits.
    void used(Turn turn, LivePart part) {
        if (part.isFused) {
            return;
        }
        Note note = noteOf(turn.name);
        if (note != null || part.header.id().attempt() > 1 || part.sinceMicros != turn.sinceMicros) {
            note(part, note != null && isSameRun(note, turn) ? note.nanos() : turn.firstBeganNanos);
        }
    }

    /// A part has come that has no turn, perhaps because that ran out.
    void cameLate(LivePart part) {
        if (noteOf(part.name) instanceof Note note && note.awaitsPart()) {
            note(part, note.nanos());
        }
    }

    void forget(Bytes name) {
        if (hasNoted) {
            readers.remove(context.group(), name);
        }
    }

    /// A function that reads further keys may outlast several turns. One that reads its first key again has restarted.
    private static boolean isSameRun(Note note, Turn turn) {
        return note.awaitsPart() && note.firstKeyHash() != firstKeyHash(turn);
    }

    private static int firstKeyHash(Turn turn) {
        return turn.locks.length == 0 ? 0 : Arrays.hashCode(turn.locks[0].key.array());
    }

    private @Nullable Note noteOf(Bytes name) {
        return hasNoted ? readers.get(context.group(), name, context.nanoTime()) : null;
    }

    private void put(Bytes name, Note note) {
        hasNoted = true;
        readers.put(context.group(), name, note);
    }

    /// It takes the part's age even if the turn's was greater. Only the part's is the same in all collections.
    private void note(LivePart part, long beganNanos) {
        long now = context.nanoTime();
        int attempts = Math.max(1, part.header.id().attempt());
        put(part.name, new Note(part.sinceMicros, attempts, 0, now - beganNanos, now));
    }
}
