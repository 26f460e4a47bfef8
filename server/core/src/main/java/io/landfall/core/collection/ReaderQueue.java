package io.landfall.core.collection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The readers that wait for one key, and how fast the key has lately served them. Together these predict a newcomer's
/// wait, so that a key which is asked for more than it can serve refuses the excess at once.
final class ReaderQueue {
    /// Until a turn has been timed, a key is taken to be fast, so that a burst is refused only on evidence.
    private static final long UNTIMED_TURN_NANOS = MILLISECONDS.toNanos(1);

    private static final int TURNS_AVERAGED = 16;

    /// A turn counts for at most a quarter more than the mean, or this much. A second or two in which the whole cluster
    /// is slow must not make the key look slow to those who come after it.
    private static final long ALWAYS_COUNTED_NANOS = MILLISECONDS.toNanos(40);

    /// But a turn counts in full if each of the last two periods had one as long. Or slow turns that keep
    /// coming between fast ones would always be cut, and the line would be far longer than it is taken to be.
    private static final long PERIOD_NANOS = MILLISECONDS.toNanos(2_000);

    /// Oldest first, which is the order in which they are served.
    private final List<Turn> waiting = new ArrayList<>(1);

    /// A reader that joined at the head of the line, as a retry does. A newcomer cannot count those that will do so
    /// while it waits, so their time is counted as part of the turn before them.
    private @Nullable Turn wentAhead;

    /// Whether it has refused a newcomer since it was last empty. If not, it holds only a burst, which will drain.
    boolean hasOverflowed;

    /// Whether the last reader that it served came with a pass.
    boolean lastHadPass;

    private long meanTurnNanos = UNTIMED_TURN_NANOS;

    /// Readers served since the line was last empty, up to [#TURNS_AVERAGED].
    private int served;

    private long lastServedNanos;
    private long periodBeganNanos;
    private long longestNanos;
    private long longestOfLastPeriodNanos;
    private long recurringNanos;

    /// Only older transactions are ahead of it, so a retry or a resend is not taken for a newcomer.
    long expectedWaitNanos(long sinceMicros) {
        return placeOf(sinceMicros) * meanTurnNanos;
    }

    /// The same for a reader that stands in the line.
    long expectedWaitNanos(Turn turn) {
        return placeOf(turn.sinceMicros - 1) * meanTurnNanos;
    }

    boolean hasSlowReaderAhead(Turn turn, long slowNanos) {
        return waiting.stream()
                .takeWhile(other -> !other.equals(turn))
                .anyMatch(other -> other.neededNanos > slowNanos);
    }

    /// The greatest age, up to the given one, that puts a newcomer behind every reader which has waited since then.
    long behindAllThatCameBy(long nanos, long sinceMicros) {
        for (int i = waiting.size() - 1; i >= 0 && waiting.get(i).sinceMicros >= sinceMicros; i--) {
            Turn turn = waiting.get(i);
            if (!turn.begun && turn.waitingSinceNanos - nanos <= 0) {
                return turn.sinceMicros + 1;
            }
        }
        return sinceMicros;
    }

    long lengthNanos() {
        return waiting.size() * meanTurnNanos;
    }

    /// Says whether the turn was added. A read that names its key many times takes one place.
    boolean add(Turn turn) {
        int place = placeOf(turn.sinceMicros);
        boolean isNew = place == 0 || !waiting.get(place - 1).equals(turn);
        if (isNew) {
            wentAhead = place == 0 && served > 0 ? turn : wentAhead;
            waiting.add(place, turn);
        }
        return isNew;
    }

    void remove(Turn turn) {
        waiting.remove(turn);
        wentAhead = turn.equals(wentAhead) ? null : wentAhead;
    }

    /// Times the turn before this one.
    void serve(Turn turn, long nowNanos) {
        boolean isRetry = turn.equals(wentAhead);
        lastHadPass = turn.hasPass();
        remove(turn);
        if (isRetry) {
            return;
        }
        if (served > 0) {
            long nanos = nowNanos - lastServedNanos;
            long mostNanos = Math.max(ALWAYS_COUNTED_NANOS, Math.max(recurringNanos, meanTurnNanos * 5 / 4));
            meanTurnNanos += (Math.min(nanos, mostNanos) - meanTurnNanos) / served;
            longestNanos = Math.max(longestNanos, nanos);
        }
        if (served == 0 || nowNanos - periodBeganNanos >= PERIOD_NANOS) {
            recurringNanos = Math.min(longestNanos, longestOfLastPeriodNanos);
            longestOfLastPeriodNanos = longestNanos;
            longestNanos = 0;
            periodBeganNanos = nowNanos;
        }
        served = Math.min(served + 1, TURNS_AVERAGED);
        lastServedNanos = nowNanos;
    }

    /// Whether at least so many wait that cannot go to the waiting room.
    boolean hasOutsiders(int least) {
        return waiting.size() >= least
                && waiting.stream()
                                .filter(turn -> !turn.knowsOfRoom)
                                .limit(least)
                                .count()
                        == least;
    }

    int size() {
        return waiting.size();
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
