package io.landfall.replication.member;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.landfall.replication.StateStore;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Notices when this node's log or store has stalled: some work of theirs has been under way for far too long.
///
/// Such a node still answers heartbeats, so nothing else would take its groups away. While it is stalled, its leaders
/// hand over to voters that are not, and its members stand for election last, and do not count in the status. They
/// take what entries they can, and vote while they can take any. If every node is stalled, the leaders stay.
///
/// Time is counted in ticks, so a process that was paused does not blame its disk.
public final class DiskStallDetector {
    private static final Logger LOG = LoggerFactory.getLogger(DiskStallDetector.class);

    /// One kind of work, and for how long its oldest piece has stayed the same.
    private static final class Work {
        final String name;
        final LongSupplier oldest;
        final int limitTicks;
        long seen;
        long ticks;

        Work(String name, LongSupplier oldest, int limitTicks) {
            this.name = name;
            this.oldest = oldest;
            this.limitTicks = limitTicks;
        }

        /// Call at each tick.
        void look() {
            long piece = oldest.getAsLong();
            ticks = piece == 0 ? 0 : piece == seen ? ticks + 1 : 1;
            seen = piece;
        }
    }

    private final AtomicLong logCalls = new AtomicLong();
    private final ConcurrentSkipListSet<Long> openLogCalls = new ConcurrentSkipListSet<>();
    private final Work logWork = new Work("a read or write of the log", this::oldestLogCall, TimeoutTicks.DISK_TIMEOUT);
    private final StateStore store;
    private final Work storeWork;
    private final List<Work> kinds;
    private final SlowStoreDetector pace = new SlowStoreDetector();
    private long logEnd;
    private int idleTicks;
    private long overdueAt;
    private volatile boolean stalled;

    public DiskStallDetector(StateStore store) {
        this.store = store;
        storeWork = new Work("a read or write of the state", store::oldestTask, TimeoutTicks.DISK_TIMEOUT);
        kinds = List.of(
                logWork, storeWork, new Work("a flush of the state", store::oldestFlush, TimeoutTicks.FLUSH_TIMEOUT));
    }

    /// Any thread may call, and may run the result when the log has answered.
    Runnable beginLogCall() {
        long call = logCalls.incrementAndGet();
        openLogCalls.add(call);
        return () -> openLogCalls.remove(call);
    }

    private long oldestLogCall() {
        Long oldest = openLogCalls.ceiling(0L);
        return oldest == null ? 0 : oldest;
    }

    /// Call at each tick of the first loop.
    void review(RaftWorker worker) {
        for (Work work : kinds) {
            work.look();
            if (work.ticks > work.limitTicks) {
                overdueAt = worker.now();
                if (!stalled) {
                    stalled = true;
                    worker.count(RaftEvent.STALLS);
                    LOG.warn(
                            "This node has stalled: {} has not ended in {} s. It hands over what it leads, and `status` does not count it. Check its disk.",
                            work.name,
                            NANOSECONDS.toSeconds(work.limitTicks * worker.tickNanos()));
                }
            }
        }
        if (stalled && worker.now() - overdueAt >= TimeoutTicks.STALL_MEMORY) {
            stalled = false;
            LOG.info("This node is no longer stalled.");
        }
        // Long tasks that overlap are each the oldest only briefly.
        // The limit keeps a pause of the process from weighing much.
        long storeTicks = Math.min(store.oldestTaskNanos() / worker.tickNanos() + 1, TimeoutTicks.DISK_TIMEOUT);
        pace.sample(worker, storeWork.ticks == 0 ? 0 : storeTicks, logWork.ticks);
        probeIfIdle(worker);
    }

    private void probeIfIdle(RaftWorker worker) {
        long end = worker.sharedLog().end();
        idleTicks = end == logEnd && logWork.ticks == 0 ? idleTicks + 1 : 0;
        logEnd = end;
        if (idleTicks >= TimeoutTicks.DISK_PROBE) {
            idleTicks = 0;
            worker.probeLog(() -> {});
        }
    }

    SlowStoreDetector pace() {
        return pace;
    }

    /// Any thread may call.
    public boolean hasSlowLog() {
        return pace.hasSlowLog();
    }

    /// Any thread may call.
    public boolean isStalled() {
        return stalled;
    }
}
