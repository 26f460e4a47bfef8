package io.landfall.replication.member;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Notices when this node's store moves, but too slowly: its members are backlogged most of the time, or most of the
/// time goes to long reads and writes.
///
/// Under enough load that is true of any leader's store, and a new leader would be no better. So a slow node gives up a
/// group only to a voter whose disk keeps its work waiting far less; see [SlowLeader].
///
/// Any thread may call, unless a method says otherwise.
final class SlowStoreDetector {
    private static final Logger LOG = LoggerFactory.getLogger(SlowStoreDetector.class);

    private static final int LONG_TASK_TICKS = TimeoutTicks.HEARTBEAT;

    /// The mean wait is over about this many ticks, and is kept in thousandths of one.
    private static final int MEAN_TICKS = 20 * TimeoutTicks.HEARTBEAT;

    private static final int UNIT = 1000;
    private static final int FAR_FASTER = 4;

    /// Begins to hold once a condition has been true for `limit` ticks more than it has been false, and ends once that
    /// lead is gone.
    private static final class Mostly {
        private final int limit;
        private int lead;
        private volatile boolean holds;

        Mostly(int limit) {
            this.limit = limit;
        }

        void sample(boolean condition) {
            lead = Math.clamp(lead + (condition ? 1 : -1), 0, limit);
            if (lead == 0 || lead == limit) {
                holds = lead == limit;
            }
        }
    }

    private final AtomicBoolean sawBacklog = new AtomicBoolean();
    private final AtomicBoolean gaveUpAGroup = new AtomicBoolean();
    private final Mostly backlogged = new Mostly(TimeoutTicks.DISK_TIMEOUT);
    private final Mostly slow = new Mostly(2 * TimeoutTicks.DISK_TIMEOUT);
    private final Mostly slowLog = new Mostly(2 * TimeoutTicks.DISK_TIMEOUT);
    private double exactMeanWait;
    private volatile int meanWait;
    private int restTicks = TimeoutTicks.SHORTEST_REST;
    private long restsUntil;
    private volatile boolean resting;

    /// Call at each tick of a member that takes no entries, or no new work, because of the store or the log.
    void noteBacklog() {
        sawBacklog.set(true);
    }

    void noteHandover() {
        gaveUpAGroup.set(true);
    }

    /// Call at each tick, on one loop.
    ///
    /// @param storeTicks the age of the store's oldest task, rounded up, or 0 if it has none
    /// @param logTicks the same for the log
    void sample(RaftWorker worker, long storeTicks, long logTicks) {
        boolean wasBacklogged = backlogged.holds;
        boolean backlog = sawBacklog.getAndSet(false);
        backlogged.sample(backlog);
        slow.sample(backlog || storeTicks > LONG_TASK_TICKS);
        // A sound log always has a write under way, so its first tick is no wait.
        exactMeanWait += (UNIT * Math.max(storeTicks, logTicks - 1) - exactMeanWait) / MEAN_TICKS;
        meanWait = (int) exactMeanWait;
        if (backlogged.holds && !wasBacklogged) {
            worker.count(RaftEvent.BACKLOGS);
            LOG.warn("This node's disk does not keep up with what is written, so `status` does not count it.");
        } else if (wasBacklogged && !backlogged.holds) {
            LOG.info("This node's disk keeps up again.");
        }
        sampleTheLog(worker, logTicks > 2 * LONG_TASK_TICKS);
        rest(worker);
    }

    /// It goes on through a stall, so that a log which is near that limit is always named for one or the other.
    private void sampleTheLog(RaftWorker worker, boolean waitsLong) {
        boolean wasSlow = slowLog.holds;
        slowLog.sample(waitsLong);
        if (slowLog.holds && !wasSlow && !worker.isStalled()) {
            LOG.warn("This node's log is slow to sync. Groups that need it commit and move slowly. Check its disk.");
        }
    }

    /// A follower reads nothing and holds less, so a store may look sound as soon as its node has ceased to lead. The
    /// node therefore rests from leading, and for twice as long each time that it soon turns out to be slow again.
    private void rest(RaftWorker worker) {
        long now = worker.now();
        if (gaveUpAGroup.getAndSet(false) && !resting) {
            boolean soonAgain = restsUntil > 0 && now - restsUntil < TimeoutTicks.LONGEST_REST;
            restTicks = soonAgain ? Math.min(2 * restTicks, TimeoutTicks.LONGEST_REST) : TimeoutTicks.SHORTEST_REST;
            restsUntil = now + restTicks;
            LOG.warn(
                    "This node's store is far slower than its peers'. It hands over what it leads, for at least {} s. Check its disk.",
                    NANOSECONDS.toSeconds(restTicks * worker.tickNanos()));
        }
        resting = now < restsUntil;
    }

    boolean isBacklogged() {
        return backlogged.holds;
    }

    boolean hasSlowLog() {
        return slowLog.holds;
    }

    boolean isSlow() {
        return slow.holds;
    }

    /// Whether it should be offered no leadership that another could keep.
    boolean isSlowOrResting() {
        return slow.holds || backlogged.holds || resting;
    }

    /// For how long the disk's oldest work has lately been under way, on average. It is 0 for a disk with no work, one
    /// unit for a disk that always has short tasks, and more the longer they are.
    int meanWait() {
        return meanWait;
    }

    /// A disk that is idle most of the time is far faster than any that is slow.
    boolean isFarFasterThan(int othersMeanWait) {
        return !isSlowOrResting() && meanWait <= Math.max(UNIT, othersMeanWait) / FAR_FASTER;
    }
}
