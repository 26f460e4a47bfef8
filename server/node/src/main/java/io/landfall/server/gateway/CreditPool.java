package io.landfall.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/// How much work one node may have under way in one cell. The [Door]'s lock guards it.
///
/// Its size is moved so that the mean delay of its calls stays under an aim, as TCP Vegas moves its window. The delay
/// is taken over the whole call, so it shows a full loop, disk or network alike. The aim is well above what batching,
/// links and disks add when all is well, since a smaller pool would not mend that, and would only lower the rate.
///
/// A call that takes several times as long as the others is *overdue*. If a later one has been answered promptly, it is
/// parked, in a key's line or at a group without a majority, and costs the cell nothing. Only then does its credit
/// lapse, so a cell that answers nothing gets one pool of calls, and a few probes. See `journal/credit-bound.md`.
final class CreditPool {
    /// Calls that take longer than this lose their turns, and are repeated. So a small pool's aim is what their
    /// baseline
    /// leaves of it, and at least half.
    static final long LATE_NANOS = MILLISECONDS.toNanos(250);

    /// The aim while a queue does harm: to a modest tenant, or to transactions that keep their keys while they queue.
    private static final long SHORT_AIM_NANOS = MILLISECONDS.toNanos(60);

    /// Shares of the submits that met a rival, between which the aim falls to the short one. Conflicts grow with the
    /// square of the transactions under way, and past about a quarter each further one lowers the rate.
    private static final double FEW_HINDERED = 0.05;

    private static final double MANY_HINDERED = 0.25;

    /// Under this delay it may double in one review, unless it has just been cut. A longer one may be the start of a
    /// long queue.
    private static final double PROMPT_NANOS = MILLISECONDS.toNanos(30);

    private static final double CAREFUL_GROWTH = 1.0 / 8;

    /// Answers come in bursts, and a few that went round a queue say little of the rest.
    private static final int GROWTH_PER_SAMPLE = 4;

    /// A pool of this size fills the loops' turns, so more delay buys little. A larger one's aim falls with the square
    /// root of its size, as Swift's does.
    private static final int AMPLE_SIZE = 1024;

    /// What it lets in at once after a calm.
    static final int FIRST_SIZE = 256;

    static final int LEAST_SIZE = 24;

    /// So many calls may be under way besides the overdue ones, or nothing could show that those are parked.
    static final int PROBES = 8;

    /// A little more than the least size, which work that has begun overshoots.
    private static final int IDLE_CREDITS = 30;

    /// The read that begins a transaction keeps its credit for this long after its answer. Its submit is open by
    /// then, though perhaps at another node.
    static final long LOAN_NANOS = MILLISECONDS.toNanos(20);

    static final long SHORTEST_LEASE_NANOS = MILLISECONDS.toNanos(200);
    private static final long LONGEST_LEASE_NANOS = MILLISECONDS.toNanos(4_000);
    private static final int USUAL_CALLS_PER_LEASE = 4;

    /// A cell that leaves half the pool unanswered for this long, and gives no sample, counts as late.
    private static final long SILENCE_NANOS = MILLISECONDS.toNanos(1_000);

    private static final long REVIEW_NANOS = MILLISECONDS.toNanos(100);

    /// A delay counts for at most this many times its aim, so that one slow node in five slows nobody's other work.
    private static final int MOST_LOAD = 2;

    /// It lets in at most this many times what was lately used, or a surge after a calm would all start at once.
    private static final int HEADROOM = 2;

    /// Work that goes first may use this many times the size.
    private static final int OVERDRAFT = 2;

    private static final double AVERAGED_NANOS = 1e9;

    /// Sums over the calls that waited for no key.
    private static final class Samples {
        int count;
        double delaysNanos;
        long timesNanos;
        long baselinesNanos;

        double delayNanos() {
            return delaysNanos / Math.max(1, count);
        }
    }

    private final int mostSize;
    private final int usualSize;
    private final Leases leases = new Leases();
    private final Leases loans = new Leases();

    /// What was taken within the shortest lease. The probes may always start that often, or a cell whose logs are slow
    /// would take a few calls in each long lease, and refuse a trickle that is no load for it.
    private final Leases starts = new Leases();

    /// For modest tenants, when the pool has no room. They are counted apart, so that neither shuts the other out.
    private final Leases reserve = new Leases();

    private int size;

    /// Whether the size was last set by what was used, and not by a delay.
    private boolean hasSlack = true;

    private double aimNanos = LATE_NANOS;
    private long leaseNanos = SHORTEST_LEASE_NANOS;
    private long baselineNanos;

    private long cutNanos;
    private long crowdedNanos;

    /// When the newest call started that was answered promptly.
    private long overtakenNanos;

    /// Fading, so that it is their rate times [#AVERAGED_NANOS].
    private double lentLately;

    private double submitsLately;
    private double timedLately;

    // Since the last review.
    private long reviewedNanos;
    private int peak;
    private Samples reads = new Samples();
    private Samples commits = new Samples();

    /// @param usualSize what it offers while little of it is used
    CreditPool(int usualSize, int mostSize, long nowNanos) {
        this.usualSize = usualSize;
        this.mostSize = mostSize;
        size = Math.min(mostSize, FIRST_SIZE);
        reviewedNanos = nowNanos;
        overtakenNanos = nowNanos - 1;
        cutNanos = nowNanos - SILENCE_NANOS;
        crowdedNanos = cutNanos;
    }

    /// For how many whole transactions it has room. Each takes a loan as well as a credit. Overdue calls are left out,
    /// since a client no longer counts them. The headroom is left out too, since a client also counts its own time.
    int transactions() {
        int room = hasSlack && leases.overdue() == 0
                ? Math.clamp(usualSize, size, mostSize)
                : Math.max(Math.min(size, PROBES), size - leases.overdue());
        return Math.max(Math.ceilDiv(room, 2), room - (int) lent());
    }

    private double lent() {
        return lentLately * LOAN_NANOS / AVERAGED_NANOS;
    }

    long leaseNanos() {
        return leaseNanos;
    }

    boolean hasRoom(boolean goesFirst) {
        return used() < (goesFirst ? OVERDRAFT * size : size)
                || Math.min(used() - leases.overdue(), starts.credits()) < Math.min(size, PROBES);
    }

    private int used() {
        return leases.credits() + loans.credits();
    }

    boolean hasReserve() {
        return reserve.credits() < Math.min(mostSize, Math.max(size, FIRST_SIZE))
                || reserve.credits() - reserve.overdue() < Math.min(size, PROBES);
    }

    /// A modest tenant passes the door beside a flood, but not the queue inside. So that is kept short for a while.
    void noteCrowding(long nowNanos) {
        crowdedNanos = nowNanos;
    }

    /// Whether it holds too little to be the cause of a delay.
    boolean isIdle() {
        return used() + reserve.credits() <= IDLE_CREDITS + lent();
    }

    /// Takes them from the reserve if even the overdraft is full.
    Leases.Batch take(int credits, long nowNanos) {
        Leases from = hasRoom(true) ? leases : reserve;
        var _ = starts.take(credits, nowNanos);
        return take(credits, from, nowNanos);
    }

    /// @param loan whether they stay in use for [#LOAN_NANOS]
    void giveBack(Leases.Batch batch, int credits, boolean loan, long nowNanos) {
        batch.giveBack(credits);
        if (loan) {
            lentLately += credits;
            var _ = take(credits, loans, nowNanos);
        }
    }

    private Leases.Batch take(int credits, Leases from, long nowNanos) {
        Leases.Batch batch = from.take(credits, nowNanos);
        peak = Math.max(peak, used());
        return batch;
    }

    /// Counts every submit that ends, whether or not it gave a sample.
    void countSubmit() {
        submitsLately++;
    }

    /// Takes in a call that waited for no key.
    void observe(Door.Path path, long startedNanos, long tookNanos, long delayNanos) {
        Samples samples = path == Door.Path.READ ? reads : commits;
        samples.count++;
        samples.delaysNanos += Math.min(delayNanos, MOST_LOAD * aimNanos);
        samples.timesNanos += tookNanos;
        samples.baselinesNanos += tookNanos - delayNanos;
        if (delayNanos <= LATE_NANOS && startedNanos - overtakenNanos > 0) {
            overtakenNanos = startedNanos;
        }
    }

    void advance(long nowNanos) {
        loans.advance(nowNanos - LOAN_NANOS, nowNanos);
        starts.advance(nowNanos - SHORTEST_LEASE_NANOS, nowNanos);
        leases.advance(nowNanos - leaseNanos, overtakenNanos);
        reserve.advance(nowNanos - leaseNanos, overtakenNanos);
        // A distant cell is given a round trip to show the effect of each change.
        if (nowNanos - reviewedNanos >= Math.clamp(baselineNanos, REVIEW_NANOS, 10 * REVIEW_NANOS)) {
            review(nowNanos);
        }
    }

    /// Without samples it grows only to its first size, since reads of a cache, large values and resent batches give
    /// none.
    private void review(long nowNanos) {
        double fading = Math.exp((reviewedNanos - nowNanos) / AVERAGED_NANOS);
        lentLately *= fading;
        submitsLately *= fading;
        timedLately = (timedLately + commits.count) * fading;
        double first = FIRST_SIZE + lent();
        double next;
        // It falls slowly. Answers come in bursts, and a few that went round a queue would let all in it lapse.
        leaseNanos = Math.max(SHORTEST_LEASE_NANOS, leaseNanos - leaseNanos / 16);
        // A commit crosses several times as many queues as a read, and many reads would hide its delay.
        Samples slower = commits.count > 0 && commits.delayNanos() >= reads.delayNanos() ? commits : reads;
        if (slower.count > 0) {
            double load = slower.delayNanos() / aimNanos;
            long usualNanos = slower.timesNanos / slower.count;
            next = load > 1 ? cut(load, usualNanos, nowNanos) : grown(slower.delayNanos(), nowNanos);
            leaseNanos = Math.clamp(USUAL_CALLS_PER_LEASE * usualNanos, leaseNanos, LONGEST_LEASE_NANOS);
            baselineNanos = slower.baselinesNanos / slower.count;
        } else if (peak == 0) {
            next = first;
            leaseNanos = SHORTEST_LEASE_NANOS;
        } else if (leases.isAnyOverdueSince(nowNanos - SILENCE_NANOS)) {
            next = 2 * leases.overdue() >= size ? cut(MOST_LOAD, SILENCE_NANOS, nowNanos) : size;
        } else {
            next = Math.max(size, Math.min(first, size * (1 + CAREFUL_GROWTH)));
        }
        double needed = Math.max(first, HEADROOM * peak);
        hasSlack = next >= needed;
        size = (int) Math.min(mostSize, Math.max(Math.min(next, needed), LEAST_SIZE + lent()));
        aimNanos = aim(nowNanos);
        reviewedNanos = nowNanos;
        peak = used();
        reads = new Samples();
        commits = new Samples();
    }

    private double aim(long nowNanos) {
        double longNanos = Math.max(LATE_NANOS - baselineNanos, LATE_NANOS / 2)
                * Math.min(1, Math.sqrt((double) AMPLE_SIZE / size));
        double hindered = submitsLately < 1 ? 0 : 1 - timedLately / submitsLately;
        double harm = nowNanos - crowdedNanos < SILENCE_NANOS
                ? 1
                : Math.clamp((hindered - FEW_HINDERED) / (MANY_HINDERED - FEW_HINDERED), 0, 1);
        return Math.min(longNanos, longNanos + harm * (SHORT_AIM_NANOS - longNanos));
    }

    /// Calls that began before the last cut say nothing of its effect. Cutting for each of them would take the pool to
    /// its least size after every stall.
    ///
    /// @param load their mean delay, in aims
    private double cut(double load, long tookNanos, long nowNanos) {
        if (nowNanos - cutNanos < Math.min(tookNanos, SILENCE_NANOS / 2)) {
            return size;
        }
        cutNanos = nowNanos;
        return Math.min(size, peak) / load;
    }

    private double grown(double delayNanos, long nowNanos) {
        double load = delayNanos / aimNanos;
        double promptness = nowNanos - cutNanos < SILENCE_NANOS ? 0 : Math.max(0, 1 - delayNanos / PROMPT_NANOS);
        double growth = Math.max(promptness * promptness, (1 - load) * CAREFUL_GROWTH);
        return size + Math.min(1 + size * growth, GROWTH_PER_SAMPLE * (reads.count + commits.count));
    }
}
