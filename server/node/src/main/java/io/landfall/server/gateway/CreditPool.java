package io.landfall.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.DoubleSupplier;

/// How much work one node may have under way in one cell. The [Door]'s lock guards it.
///
/// Its size is moved so that the mean delay of its calls stays at a target, as TCP Vegas moves its window. The delay
/// is taken over the whole call, so it shows a full loop, disk or network alike.
///
/// A credit is a lease. A call that takes several times as long as the others is parked, in a key's line or at a group
/// without a majority, and costs the cell nothing, so its credit lapses. If it was only slow, what that lets in is a
/// small share of what the cell serves. See `journal/credits.md`.
final class CreditPool {
    /// Enough queueing to keep every node busy, and little enough that no turn runs out.
    static final long TARGET_NANOS = MILLISECONDS.toNanos(30);

    /// The size at first, and after a calm.
    static final int FIRST_SIZE = 256;

    static final int LEAST_SIZE = 24;

    /// A little more than the least size, which work that has begun overshoots.
    private static final int IDLE_CREDITS = 30;

    /// The read that begins a transaction keeps its credit for this long after its answer. Its submit is open by
    /// then, though perhaps at another node.
    static final long LOAN_NANOS = MILLISECONDS.toNanos(20);

    static final long SHORTEST_LEASE_NANOS = MILLISECONDS.toNanos(200);
    private static final long LONGEST_LEASE_NANOS = MILLISECONDS.toNanos(4_000);
    private static final int USUAL_CALLS_PER_LEASE = 4;

    private static final long REVIEW_NANOS = MILLISECONDS.toNanos(100);
    private static final long BATCH_NANOS = MILLISECONDS.toNanos(2);

    /// A delay counts for at most this many targets, so that one slow node in five slows nobody's other work.
    private static final int MOST_LOAD = 2;

    /// It is at most this many times what was lately used, or a surge after a calm would all be let in at once.
    private static final int HEADROOM = 2;

    /// Work that goes first may use this many times the size.
    private static final int OVERDRAFT = 2;

    /// A delay can also come from a lossy link, a slow disk or a busy host, which a smaller pool does not mend. So it
    /// always holds what it has lately answered in this time, up to its usual size, and its loans besides.
    private static final long LEAST_WORK_NANOS = 4 * TARGET_NANOS;

    private static final double AVERAGED_NANOS = 1e9;

    /// The credits that were taken at about one time, and so lapse together.
    static final class Batch {
        private final Batches among;
        private final long sinceNanos;
        private int credits;
        private boolean lapsed;

        private Batch(Batches among, long sinceNanos) {
            this.among = among;
            this.sinceNanos = sinceNanos;
        }
    }

    /// Credits that lapse after the same time.
    private static final class Batches {
        private final Deque<Batch> inOrder = new ArrayDeque<>();

        /// Those that have neither lapsed nor been given back.
        int credits;

        Batch take(int more, long nowNanos) {
            Batch batch = inOrder.peekLast();
            if (batch == null || nowNanos - batch.sinceNanos >= BATCH_NANOS) {
                batch = new Batch(this, nowNanos);
                inOrder.add(batch);
            }
            batch.credits += more;
            credits += more;
            return batch;
        }

        void lapse(long untilNanos) {
            while (!inOrder.isEmpty() && inOrder.getFirst().sinceNanos - untilNanos <= 0) {
                Batch batch = inOrder.remove();
                batch.lapsed = true;
                credits -= batch.credits;
            }
        }
    }

    private final int mostSize;
    private final int usualSize;
    private final DoubleSupplier spareCores;
    private final Batches leases = new Batches();
    private final Batches loans = new Batches();

    /// For modest tenants, when the pool has no room. They are counted apart, so that neither shuts the other out.
    private final Batches reserve = new Batches();

    private int size;
    private long leaseNanos = SHORTEST_LEASE_NANOS;
    private long periodNanos = REVIEW_NANOS;

    /// Fading, so that it is their rate times [#AVERAGED_NANOS].
    private double answeredLately;

    private double lentLately;

    // Since the last review.
    private long reviewedNanos;
    private int peak;
    private int samples;
    private long delaysNanos;
    private long timesNanos;
    private long baselinesNanos;

    /// @param usualSize what does no harm to a cell with cores to spare, whatever the delay
    /// @param spareCores how far it is known to have those, from 0 to 1
    CreditPool(int usualSize, int mostSize, DoubleSupplier spareCores, long nowNanos) {
        this.usualSize = usualSize;
        this.mostSize = mostSize;
        this.spareCores = spareCores;
        size = (int) Math.min(mostSize, Math.max(FIRST_SIZE, usualSize * spareCores.getAsDouble()));
        reviewedNanos = nowNanos;
    }

    /// For how many whole transactions it has room. Each takes a loan as well as a credit.
    int transactions() {
        return Math.max(Math.ceilDiv(size, 2), size - (int) lent());
    }

    private double lent() {
        return lentLately * LOAN_NANOS / AVERAGED_NANOS;
    }

    long leaseNanos() {
        return leaseNanos;
    }

    boolean hasRoom(boolean goesFirst) {
        return used() < (goesFirst ? OVERDRAFT * size : size);
    }

    private int used() {
        return leases.credits + loans.credits;
    }

    boolean hasReserve() {
        return reserve.credits < Math.min(mostSize, Math.max(size, FIRST_SIZE));
    }

    /// Whether it holds too little to be the cause of a delay.
    boolean isIdle() {
        return used() + reserve.credits <= IDLE_CREDITS + lent();
    }

    /// Takes them from the reserve if even the overdraft is full.
    Batch take(int credits, long nowNanos) {
        return take(credits, hasRoom(true) ? leases : reserve, nowNanos);
    }

    /// @param loan whether they stay in use for [#LOAN_NANOS]
    void giveBack(Batch batch, int credits, boolean loan, long nowNanos) {
        batch.credits -= credits;
        batch.among.credits -= batch.lapsed ? 0 : credits;
        if (loan) {
            lentLately += credits;
            var _ = take(credits, loans, nowNanos);
        } else {
            answeredLately += credits;
        }
    }

    private Batch take(int credits, Batches batches, long nowNanos) {
        Batch batch = batches.take(credits, nowNanos);
        peak = Math.max(peak, used());
        return batch;
    }

    /// Takes in a call that waited for no key.
    void observe(long tookNanos, long delayNanos) {
        samples++;
        delaysNanos += Math.min(delayNanos, MOST_LOAD * TARGET_NANOS);
        timesNanos += tookNanos;
        baselinesNanos += tookNanos - delayNanos;
    }

    void advance(long nowNanos) {
        loans.lapse(nowNanos - LOAN_NANOS);
        leases.lapse(nowNanos - leaseNanos);
        reserve.lapse(nowNanos - leaseNanos);
        if (nowNanos - reviewedNanos >= periodNanos) {
            review(nowNanos);
        }
    }

    /// Without samples it does not grow, since reads of a cache, large values and resent batches give none.
    private void review(long nowNanos) {
        double fading = Math.exp((reviewedNanos - nowNanos) / AVERAGED_NANOS);
        answeredLately *= fading;
        lentLately *= fading;
        double next = size;
        // It falls slowly. Answers come in bursts, and a few that went round a queue would let all in it lapse.
        leaseNanos = Math.max(SHORTEST_LEASE_NANOS, leaseNanos - leaseNanos / 16);
        if (samples > 0) {
            double load = (double) delaysNanos / TARGET_NANOS / samples;
            next = load <= 1 ? 1 + size * (1 + (1 - load) * (1 - load)) : Math.min(size, peak) * (1 - (load - 1) / 4);
            leaseNanos = Math.clamp(USUAL_CALLS_PER_LEASE * timesNanos / samples, leaseNanos, LONGEST_LEASE_NANOS);
            // A distant cell is given a round trip to show the effect of each change.
            periodNanos = Math.clamp(baselinesNanos / samples, REVIEW_NANOS, 10 * REVIEW_NANOS);
        } else if (peak == 0) {
            next = FIRST_SIZE;
            leaseNanos = SHORTEST_LEASE_NANOS;
            // A calm shows nothing of what the cell can do, and a cold node's first answers are few and late.
            answeredLately = Math.max(answeredLately, FIRST_SIZE * AVERAGED_NANOS / LEAST_WORK_NANOS);
        }
        next = Math.min(next, Math.max(FIRST_SIZE, HEADROOM * peak));
        double work =
                Math.max(usualSize * spareCores.getAsDouble(), answeredLately * LEAST_WORK_NANOS / AVERAGED_NANOS);
        double least = Math.max(LEAST_SIZE, Math.min(work, usualSize)) + lent();
        size = (int) Math.min(mostSize, Math.max(next, least));
        reviewedNanos = nowNanos;
        peak = used();
        samples = 0;
        delaysNanos = 0;
        timesNanos = 0;
        baselinesNanos = 0;
    }
}
