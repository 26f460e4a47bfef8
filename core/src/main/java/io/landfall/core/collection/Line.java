package io.landfall.core.collection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;

/// The readers that wait for one key, and how fast the key has lately served them. Together these predict a newcomer's
/// wait, so that a key which is asked for more than it can serve refuses the excess at once.
final class Line {
    /// Until a turn has been timed, a key is taken to be fast, so that a burst is refused only on evidence.
    private static final long UNTIMED_TURN_NANOS = MILLISECONDS.toNanos(1);

    private static final int TURNS_AVERAGED = 16;

    /// A turn counts for at most a quarter more than the mean, or this much. A second or two in which the whole cluster
    /// is slow must not make the key look slow to those who come after it.
    private static final long ALWAYS_COUNTED_NANOS = MILLISECONDS.toNanos(40);

    /// Oldest first, which is the order in which they are served.
    private final List<Turn> waiting = new ArrayList<>(1);

    private long meanTurnNanos = UNTIMED_TURN_NANOS;

    /// Readers served since the line was last empty, up to [#TURNS_AVERAGED].
    private int served;

    private long lastServedNanos;

    /// Only older transactions are ahead of it, so a retry or a resend is not taken for a newcomer.
    long expectedWaitNanos(long sinceMicros) {
        return placeOf(sinceMicros) * meanTurnNanos;
    }

    /// Says whether the turn was added. A read that names its key many times takes one place.
    boolean add(Turn turn) {
        int place = placeOf(turn.sinceMicros);
        boolean isNew = place == 0 || !waiting.get(place - 1).equals(turn);
        if (isNew) {
            waiting.add(place, turn);
        }
        return isNew;
    }

    void remove(Turn turn) {
        waiting.remove(turn);
    }

    /// Times the turn before this one.
    void serve(Turn turn, long nowNanos) {
        remove(turn);
        if (served > 0) {
            long nanos = Math.min(nowNanos - lastServedNanos, Math.max(ALWAYS_COUNTED_NANOS, meanTurnNanos * 5 / 4));
            meanTurnNanos += (nanos - meanTurnNanos) / served;
        }
        served = Math.min(served + 1, TURNS_AVERAGED);
        lastServedNanos = nowNanos;
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    private int placeOf(long sinceMicros) {
        int low = 0;
        int high = waiting.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (waiting.get(middle).sinceMicros <= sinceMicros) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
