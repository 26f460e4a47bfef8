package io.landfall.core.room;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.model.WantedKey.Use;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// One key in the room: who has a pass to it, who waits for it, and how fast it serves them.
final class Line {
    record Key(int collection, long hash) implements Comparable<Key> {
        /// Callers choose the keys, so a table must cope with many that collide.
        @Override
        public int compareTo(Key other) {
            return hash != other.hash ? Long.compare(hash, other.hash) : Integer.compare(collection, other.collection);
        }
    }

    /// The passes that use the key side by side. Only checks, adds and puts can.
    static final class Batch {
        final Visit first;
        final Use use;

        /// The room's count of passes when it began.
        final long passesBefore;

        final long beganNanos;
        int running;
        int undecided;

        Batch(Visit first, Use use, long passesBefore, long nowNanos) {
            this.first = first;
            this.use = use;
            this.passesBefore = passesBefore;
            beganNanos = nowNanos;
        }

        /// Its first member stands for all.
        boolean followsFewerThan(int passes) {
            return passes > 0 && first.followsFewerThan(passes);
        }
    }

    /// A line with no commit for this long waits for something that is stuck, and may drain at once.
    private static final long STILL_NANOS = SECONDS.toNanos(1);

    private static final int GAPS_AVERAGED = 16;

    /// A gap counts for at most four times the mean, or this much, so that one pause does not make the key look
    /// slow.
    private static final long ALWAYS_COUNTED_NANOS = MILLISECONDS.toNanos(100);

    final Key key;

    /// By rank.
    final List<Visit> waiting = new ArrayList<>(1);

    /// Whether a pass has run out unused since the last commit.
    boolean wasWasted;

    /// Those with an undecided member, earliest first.
    private final List<Batch> batches = new ArrayList<>(2);

    private long youngestMicros;
    private long committedNanos;
    private long passedNanos;
    private long meanGapNanos;
    private int gaps;
    private boolean hadWaiters;

    Line(Key key, long nowNanos) {
        this.key = key;
        committedNanos = nowNanos;
    }

    @Nullable
    Visit first() {
        return waiting.isEmpty() ? null : waiting.getFirst();
    }

    @Nullable
    Batch latest() {
        return batches.isEmpty() ? null : batches.getLast();
    }

    @Nullable
    Batch before(@Nullable Batch batch) {
        int place = batches.indexOf(batch);
        return place > 0 ? batches.get(place - 1) : null;
    }

    @Nullable
    Batch after(@Nullable Batch batch) {
        int place = batches.indexOf(batch);
        return place >= 0 && place + 1 < batches.size() ? batches.get(place + 1) : null;
    }

    int depth() {
        return batches.size();
    }

    boolean isOnlyWantedBy(Visit waiter) {
        return batches.isEmpty() && waiting.size() == 1 && waiter.equals(first());
    }

    boolean isUnused() {
        return batches.isEmpty() && waiting.isEmpty();
    }

    /// How many are ahead of it.
    int placeOf(Visit visit) {
        int low = 0;
        int high = waiting.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (waiting.get(middle).caller.rank < visit.caller.rank) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /// Says whether it was added. A request that names a key twice takes one place.
    boolean add(Visit visit) {
        int place = placeOf(visit);
        boolean isNew = place == waiting.size() || !waiting.get(place).equals(visit);
        if (isNew) {
            waiting.add(place, visit);
        }
        return isNew;
    }

    void remove(Visit waiter) {
        waiting.remove(placeOf(waiter));
    }

    /// The waiter gets the key.
    ///
    /// @param shares whether it joins the latest batch
    Batch pass(Visit waiter, Use use, boolean shares, long passesBefore, long nowNanos) {
        remove(waiter);
        if (hadWaiters) {
            long gapNanos = Math.min(nowNanos - passedNanos, Math.max(ALWAYS_COUNTED_NANOS, 4 * meanGapNanos));
            gaps = Math.min(gaps + 1, GAPS_AVERAGED);
            meanGapNanos += (gapNanos - meanGapNanos) / gaps;
        }
        hadWaiters = !waiting.isEmpty();
        passedNanos = nowNanos;
        youngestMicros = waiter.sinceMicros;
        if (!shares) {
            batches.add(new Batch(waiter, use, passesBefore, nowNanos));
        }
        Batch batch = batches.getLast();
        batch.running++;
        batch.undecided++;
        return batch;
    }

    void decided(Batch batch) {
        if (--batch.undecided == 0) {
            batches.remove(batch);
        }
    }

    void committed(long nowNanos) {
        committedNanos = nowNanos;
        wasWasted = false;
    }

    /// The age of the latest pass.
    long youngestMicros() {
        return youngestMicros;
    }

    boolean isMoving(long nowNanos) {
        return nowNanos - committedNanos < STILL_NANOS;
    }

    boolean isHeldUp(long nowNanos) {
        return !batches.isEmpty() && nowNanos - batches.getFirst().beganNanos > Visit.BRIEF_NANOS;
    }

    /// By its pace, and 0 until that is known or while it stands still, so that nobody is refused without evidence.
    /// The pace hardly shows a few slow runs, so a slow waiter also counts those ahead, or they would pile up.
    long expectedWaitNanos(Visit waiter, long nowNanos) {
        int place = placeOf(waiter);
        long nanos = isMoving(nowNanos) && gaps >= GAPS_AVERAGED / 4 ? place * meanGapNanos : 0;
        long slowNanos = 0;
        for (int i = 0; waiter.isSlow() && i < place && slowNanos <= waiter.patienceNanos(); i++) {
            slowNanos += waiting.get(i).isSlow() ? waiting.get(i).leaseNanos() / 2 : 0;
        }
        return Math.max(nanos, slowNanos);
    }
}
