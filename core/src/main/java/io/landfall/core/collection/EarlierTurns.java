package io.landfall.core.collection;

import io.landfall.core.group.Host;
import io.landfall.core.group.RecentReaders;
import io.landfall.core.group.RecentReaders.Note;
import io.landfall.core.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// What a leader has seen of the readers that may have to try again: how old each is, and how long it takes from
/// a read to its part. A retry's turn rests on that, and needs no word from its caller.
final class EarlierTurns {
    /// A first run may only have stood in another key's line. A retry is at the head of that line.
    private static final int RUNS_IN_VAIN = 2;

    private final Host host;
    private final RecentReaders readers;

    EarlierTurns(Host host) {
        this.host = host;
        readers = host.recentReaders();
    }

    /// A retry is as old as the ledger has made its parts, also if its caller gives no age.
    long sinceMicros(Bytes name, long givenMicros) {
        return noteOf(name) instanceof Note note ? Math.min(givenMicros, note.sinceMicros()) : givenMicros;
    }

    /// How long its function took last time, or has taken so far. 0 unless it has run twice in vain.
    long neededNanos(Bytes name) {
        Note note = noteOf(name);
        if (note == null || note.runs() < RUNS_IN_VAIN) {
            return 0;
        }
        return Math.max(1, note.running() ? host.nanoTime() - note.nanos() : note.nanos());
    }

    /// The turn ran out before its part came. A function that reads again may outlast several turns in one run.
    void ranOut(Turn turn) {
        Note note = noteOf(turn.name);
        note(turn.name, turn.sinceMicros, note == null ? 1 : note.runs() + 1, true, runBeganNanos(note, turn));
    }

    /// The turn's part has come, and may yet lose. Most are first attempts that bring their own age, and need no note.
    void used(Turn turn, LivePart part) {
        Note note = noteOf(turn.name);
        if (note != null || part.header.id().attempt() > 1 || part.sinceMicros != turn.sinceMicros) {
            note(part, note, runBeganNanos(note, turn));
        }
    }

    /// A part has come that has no turn, perhaps because that ran out.
    void cameLate(LivePart part) {
        if (noteOf(part.name) instanceof Note note && note.running()) {
            note(part, note, note.nanos());
        }
    }

    /// The function has returned, and will submit nothing.
    void gaveUp(Bytes name) {
        if (noteOf(name) instanceof Note note && note.running()) {
            note(name, note.sinceMicros(), note.runs(), false, host.nanoTime() - note.nanos());
        }
    }

    void forget(Bytes name) {
        readers.remove(host.group(), name);
    }

    private static long runBeganNanos(@Nullable Note note, Turn turn) {
        return note != null && note.running() ? note.nanos() : turn.firstBeganNanos;
    }

    private @Nullable Note noteOf(Bytes name) {
        return readers.get(host.group(), name, host.nanoTime());
    }

    /// It takes the part's age even if the turn's was greater. Only the part's is the same in all collections.
    private void note(LivePart part, @Nullable Note before, long beganNanos) {
        int runs = Math.max(part.header.id().attempt(), before == null ? 0 : before.runs());
        note(part.name, part.sinceMicros, runs, false, host.nanoTime() - beganNanos);
    }

    private void note(Bytes name, long sinceMicros, int runs, boolean running, long nanos) {
        readers.put(host.group(), name, new Note(sinceMicros, runs, running, nanos, host.nanoTime()));
    }
}
