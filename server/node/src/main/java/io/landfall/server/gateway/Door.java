package io.landfall.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.api.Throttle;
import io.landfall.replication.loop.Loop;
import io.landfall.server.budget.FairQueue;
import io.landfall.server.budget.ThrottleReporter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Where a node's calls wait until it has credits for them: one from the [CreditPool] of each cell that they need.
/// A call that waits here has sent nothing, holds no key and has no timer that could repeat it. Any thread may call.
///
/// Work that has begun goes first, since it may hold turns. So does the work of a tenant that has been passed over, or
/// others could shut it out with such calls. A modest tenant has a reserve besides. Within each line, tenants take
/// turns, and so do a tenant's connections. New work for groups that are silent goes last, since it would only
/// hold its credits until they lapse.
///
/// Invariant: a line is empty while its pool has room for it.
public final class Door {
    /// A call with more delay than this counts as slow.
    public static final long SLOW_NANOS = MILLISECONDS.toNanos(30);

    /// Calls that take a different number of rounds, and so have their own [LatencyBaselines].
    public enum Path {
        READ,
        COMMIT,
        ATOMIC_COMMIT
    }

    public enum Work {
        NEW,
        /// New, and its submit will follow.
        FIRST_READ,
        BEGUN
    }

    /// One call, from its arrival to its answer.
    public abstract static class Entrant {
        private final int client;
        private final int[] cells;
        private final Work work;
        private final int credits;
        private final Leases.Batch[] batches;
        private final long arrivedNanos;
        private final long giveUpNanos;
        private long number;
        private boolean isModest;
        private boolean goesFirst;
        private @Nullable FairQueue<Entrant> line;
        private long startedNanos;
        private Silences.@Nullable Spell spell;

        /// @param cells those that it needs, each once
        /// @param bytes the size of its request
        protected Entrant(int client, int[] cells, Work work, int bytes, long arrivedNanos, long allowedNanos) {
            this.client = client;
            this.cells = cells;
            this.work = work;
            this.arrivedNanos = arrivedNanos;
            credits = Math.min(1 + bytes / BYTES_PER_CREDIT, MOST_CREDITS_OF_A_CALL);
            batches = new Leases.Batch[cells.length];
            giveUpNanos = arrivedNanos
                    + (work == Work.BEGUN ? allowedNanos / 4 * 3 : Math.min(allowedNanos / 2, LONGEST_WAIT_NANOS));
        }

        /// It has waited, and has either its credits or no more time. This runs under the door's lock, on any thread.
        protected abstract void waited(boolean admitted);

        /// Equal for calls that need the same collections.
        protected abstract Object groups();

        /// Whether it tries to commit.
        protected abstract boolean isSubmit();

        public final long waitedNanos() {
            return startedNanos - arrivedNanos;
        }

        final long tookNanos(long nowNanos) {
            return Math.max(0, nowNanos - startedNanos);
        }
    }

    /// New work is refused after this, so an overload leaves no backlog. Refusing it sooner would only have it sent
    /// again sooner, and that costs more than letting it wait.
    static final long LONGEST_WAIT_NANOS = SECONDS.toNanos(1);

    /// What a node offers its clients for each of its loops, while it is little used.
    static final int USUAL_PER_LOOP = 256;

    /// One start in this many goes to new work. What other nodes have begun can keep a slow node's first line full.
    private static final int STARTS_PER_NEW = 8;

    private static final int LEAST_PART_OFFERED = 4;
    private static final double AVERAGED_NANOS = MILLISECONDS.toNanos(400);
    private static final int BYTES_PER_CREDIT = 8 << 10;
    private static final int MOST_CREDITS_OF_A_CALL = 16;
    private static final long TICK_NANOS = MILLISECONDS.toNanos(4);
    private static final long REVIEW_NANOS = MILLISECONDS.toNanos(100);

    /// A delay is forgotten after this long without calls.
    private static final long LATELY_NANOS = SECONDS.toNanos(1);

    private static final class Cell {
        final CreditPool pool;
        final FairQueue<Entrant> modest = new FairQueue<>();
        final FairQueue<Entrant> first = new FairQueue<>();
        final FairQueue<Entrant> rest = new FairQueue<>();

        final FairQueue<Entrant> last = new FairQueue<>();
        long startsSinceNew;

        Cell(CreditPool pool) {
            this.pool = pool;
        }

        boolean isTurnOfNew() {
            return startsSinceNew >= STARTS_PER_NEW - 1;
        }
    }

    private final Loop loop;
    private final int loops;
    private final int mostCredits;
    private final IntSupplier ownCell;
    private final ThrottleReporter throttles;
    private final Shares shares;
    private final Silences silences = new Silences();
    private final LatencyBaselines[] baselines = new LatencyBaselines[Path.values().length];
    private final Map<Integer, Cell> byNumber = new HashMap<>();
    private final List<Cell> cells = new ArrayList<>();
    private final NavigableSet<Entrant> waiting = new TreeSet<>(
            Comparator.<Entrant>comparingLong(each -> each.giveUpNanos).thenComparingLong(each -> each.number));
    private long waiters;
    private boolean ticking;

    /// The largest pool that was in use before the last review. A slow cell then holds no client back from the others.
    private int offered;

    /// How many calls wait, over the last few reviews.
    private double waitingLately;

    private boolean wasDelaying;

    // Since the last review.
    private long reviewedNanos;
    private int largestUsed;
    private int samples;
    private int slow;
    private @Nullable Entrant lateEntrant;
    private @Nullable Entrant refusedEntrant;

    /// @param loop any of the node's
    /// @param mostCredits the most that a pool may have
    public Door(Loop loop, int loops, int mostCredits, IntSupplier ownCell, ThrottleReporter throttles) {
        this.loop = loop;
        this.loops = loops;
        this.mostCredits = mostCredits;
        this.ownCell = ownCell;
        this.throttles = throttles;
        reviewedNanos = loop.nanoTime();
        shares = new Shares(reviewedNanos);
        offered = Math.min(mostCredits, CreditPool.FIRST_SIZE);
        Arrays.setAll(baselines, _ -> new LatencyBaselines());
    }

    /// Runs calls of this door while holding its lock throughout.
    public synchronized void together(Runnable calls) {
        calls.run();
    }

    /// Call within [#together].
    LatencyBaselines baselines(Path path) {
        return baselines[path.ordinal()];
    }

    /// Says whether the call may start now. If not, it will be told [Entrant#waited].
    public synchronized boolean enter(Entrant entrant, long nowNanos) {
        reviewIfDue(nowNanos);
        for (int number : entrant.cells) {
            advance(cell(number, nowNanos), nowNanos);
        }
        shares.asked(entrant.client, entrant.credits);
        entrant.isModest = shares.isModest(entrant.client);
        if (entrant.isModest && waiting.size() > offered) {
            for (int number : entrant.cells) {
                cell(number, nowNanos).pool.noteCrowding(nowNanos);
            }
        }
        entrant.goesFirst = entrant.work == Work.BEGUN || entrant.isModest || shares.isPassedOver(entrant.client);
        if (startOrQueue(entrant, nowNanos)) {
            return true;
        }
        entrant.number = waiters++;
        waiting.add(entrant);
        shares.waited(entrant.client);
        if (!ticking) {
            ticking = true;
            loop.execute(() -> loop.schedule(TICK_NANOS, this::tick));
        }
        return false;
    }

    /// Call once for each call that has started.
    void leave(Entrant entrant, long nowNanos) {
        giveBack(entrant, entrant.work == Work.FIRST_READ, nowNanos);
    }

    /// Call this in place of [#leave], as soon as it has started, for a call that asks to wait for news. Thousands of
    /// those cost nothing, and would fill the pool until their credits lapsed.
    public void park(Entrant entrant, long nowNanos) {
        giveBack(entrant, true, nowNanos);
    }

    private synchronized void giveBack(Entrant entrant, boolean loan, long nowNanos) {
        if (entrant.spell != null) {
            long leaseNanos = cell(entrant.cells[0], nowNanos).pool.leaseNanos();
            silences.ended(entrant.spell, entrant.tookNanos(nowNanos) < leaseNanos);
        }
        for (int i = 0; i < entrant.cells.length; i++) {
            Cell cell = cell(entrant.cells[i], nowNanos);
            cell.pool.giveBack(entrant.batches[i], entrant.credits, loan, nowNanos);
            if (entrant.isSubmit()) {
                cell.pool.countSubmit();
            }
            advance(cell, nowNanos);
        }
    }

    /// Takes in a call that has waited for no key, before it leaves, and returns its delay since it started. At best
    /// it is as fast as the farthest leader that it needed.
    synchronized long observe(Entrant entrant, Path path, int[] leaders, long nowNanos) {
        long took = entrant.tookNanos(nowNanos);
        boolean idle = true;
        for (int number : entrant.cells) {
            idle &= cell(number, nowNanos).pool.isIdle();
        }
        long baseline = 0;
        for (int node : leaders) {
            baseline = Math.max(baseline, baselines[path.ordinal()].observe(Math.max(0, node), took, nowNanos, idle));
        }
        long delay = Math.max(0, took - baseline);
        for (int number : entrant.cells) {
            cell(number, nowNanos).pool.observe(path, entrant.startedNanos, took, delay);
        }
        samples++;
        slow += delay > SLOW_NANOS ? 1 : 0;
        return delay;
    }

    /// How many calls the client should have under way for this node's sake. It is a hint, which spares the node
    /// calls that would only wait. While calls do wait, it is less than the credits: a transaction may make several
    /// calls at once, and keeps its turns elsewhere while one of them waits here.
    public synchronized int shareOf(int client, long nowNanos) {
        reviewIfDue(nowNanos);
        int left = Math.max(Math.ceilDiv(offered, LEAST_PART_OFFERED), offered - (int) waitingLately);
        return shares.shareOf(client, shares.isModest(client) ? offered : left);
    }

    /// Whether work that nobody waits for should give way.
    public synchronized boolean isDelaying(long nowNanos) {
        return wasDelaying && nowNanos - reviewedNanos < LATELY_NANOS;
    }

    private Cell cell(int number, long nowNanos) {
        Cell cell = byNumber.get(number);
        if (cell == null) {
            cell = new Cell(new CreditPool(loops * USUAL_PER_LOOP, mostCredits, nowNanos));
            byNumber.put(number, cell);
            cells.add(cell);
        }
        return cell;
    }

    private boolean startOrQueue(Entrant entrant, long nowNanos) {
        for (int number : entrant.cells) {
            Cell cell = cell(number, nowNanos);
            if (!cell.pool.hasRoom(entrant.goesFirst || cell.isTurnOfNew())
                    && !(entrant.isModest && cell.pool.hasReserve())) {
                entrant.line = entrant.isModest ? cell.modest : entrant.goesFirst ? cell.first : cell.rest;
                entrant.line.add(entrant.client, entrant);
                return false;
            }
        }
        for (int i = 0; i < entrant.cells.length; i++) {
            Cell cell = cell(entrant.cells[i], nowNanos);
            entrant.batches[i] = cell.pool.take(entrant.credits, nowNanos);
            cell.startsSinceNew = entrant.goesFirst ? cell.startsSinceNew + 1 : 0;
            largestUsed = Math.max(largestUsed, cell.pool.transactions());
        }
        shares.took(entrant.client, entrant.credits);
        entrant.startedNanos = nowNanos;
        return true;
    }

    private void advance(Cell cell, long nowNanos) {
        cell.pool.advance(nowNanos);
        admit(cell.modest, cell, at -> at.pool.hasReserve(), nowNanos);
        admitNew(cell, at -> at.isTurnOfNew() && at.pool.hasRoom(true), nowNanos);
        admit(cell.first, cell, at -> at.pool.hasRoom(true), nowNanos);
        admit(cell.modest, cell, at -> at.pool.hasRoom(true), nowNanos);
        admitNew(cell, at -> at.pool.hasRoom(at.isTurnOfNew()), nowNanos);
    }

    private void admitNew(Cell cell, Predicate<Cell> hasRoom, long nowNanos) {
        admit(cell.rest, cell, hasRoom, nowNanos);
        admit(cell.last, cell, hasRoom, nowNanos);
    }

    /// A call that lacks another cell's credit moves to that cell's line.
    private void admit(FairQueue<Entrant> line, Cell cell, Predicate<Cell> hasRoom, long nowNanos) {
        while (!line.isEmpty() && hasRoom.test(cell) && line.poll(_ -> true) instanceof Entrant next) {
            if (line.equals(cell.rest) && silences.isSilentSince(next.groups(), nowNanos - cell.pool.leaseNanos())) {
                next.line = cell.last;
                cell.last.add(next.client, next);
            } else if (startOrQueue(next, nowNanos)) {
                next.spell = next.goesFirst ? null : silences.started(next.groups(), nowNanos);
                waiting.remove(next);
                lateEntrant = next.waitedNanos() > SLOW_NANOS ? next : lateEntrant;
                next.waited(true);
            }
        }
    }

    private synchronized void tick() {
        long now = loop.nanoTime();
        while (!waiting.isEmpty() && now - waiting.getFirst().giveUpNanos >= 0) {
            Entrant late = waiting.removeFirst();
            var _ = late.line != null && late.line.remove(late.client, late);
            refusedEntrant = late;
            late.waited(false);
        }
        cells.forEach(cell -> advance(cell, now));
        reviewIfDue(now);
        ticking = !waiting.isEmpty();
        if (ticking) {
            loop.schedule(TICK_NANOS, this::tick);
        } else {
            noteThrottles();
        }
    }

    private void reviewIfDue(long nowNanos) {
        if (nowNanos - reviewedNanos < REVIEW_NANOS) {
            return;
        }
        shares.advance(nowNanos);
        waitingLately += (waiting.size() - waitingLately) * -Math.expm1((reviewedNanos - nowNanos) / AVERAGED_NANOS);
        noteThrottles();
        if (largestUsed > 0) {
            offered = largestUsed;
        } else if (waiting.isEmpty()) {
            Cell own = cell(ownCell.getAsInt(), nowNanos);
            advance(own, nowNanos);
            offered = own.pool.transactions();
        }
        wasDelaying = 10 * slow > samples;
        reviewedNanos = nowNanos;
        largestUsed = 0;
        samples = 0;
        slow = 0;
    }

    private void noteThrottles() {
        if (lateEntrant != null) {
            throttles.note(Throttle.Kind.SLOWED, lateEntrant.client);
        }
        if (refusedEntrant != null) {
            throttles.note(Throttle.Kind.REFUSED, refusedEntrant.client);
        }
        lateEntrant = null;
        refusedEntrant = null;
    }
}
