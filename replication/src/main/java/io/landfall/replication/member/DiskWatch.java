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
public final class DiskWatch {
    private static final Logger LOG = LoggerFactory.getLogger(DiskWatch.class);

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
    private final Work logWork = new Work("a read or write of the log", this::oldestLogCall, Ticks.DISK_TIMEOUT);
    private final StateStore store;
    private final Work storeWork;
    private final List<Work> kinds;
    private final StorePace pace = new StorePace();
    private long logEnd;
    private int idleTicks;
    private long overdueAt;
    private volatile boolean stalled;

    public DiskWatch(StateStore store) {
        this.store = store;
        storeWork = new Work("a read or write of the state", store::oldestTask, Ticks.DISK_TIMEOUT);
        kinds = List.of(logWork, storeWork, new Work("a flush of the state", store::oldestFlush, Ticks.FLUSH_TIMEOUT));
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
    void review(Host host) {
        for (Work work : kinds) {
            work.look();
            if (work.ticks > work.limitTicks) {
                overdueAt = host.now();
                if (!stalled) {
                    stalled = true;
                    host.count(Event.STALLS);
                    LOG.warn(
                            "This node has stalled: {} has not ended in {} s. It hands over what it leads, and `status` does not count it. Check its disk.",
                            work.name,
                            NANOSECONDS.toSeconds(work.limitTicks * host.tickNanos()));
                }
            }
        }
        if (stalled && host.now() - overdueAt >= Ticks.STALL_MEMORY) {
            stalled = false;
            LOG.info("This node is no longer stalled.");
        }
        // Long tasks that overlap are each the oldest only briefly.
        // The limit keeps a pause of the process from weighing much.
        long storeTicks = Math.min(store.oldestTaskNanos() / host.tickNanos() + 1, Ticks.DISK_TIMEOUT);
        pace.sample(host, storeWork.ticks == 0 ? 0 : storeTicks, logWork.ticks);
        probeIfIdle(host);
    }

    private void probeIfIdle(Host host) {
        long end = host.sharedLog().end();
        idleTicks = end == logEnd && logWork.ticks == 0 ? idleTicks + 1 : 0;
        logEnd = end;
        if (idleTicks >= Ticks.DISK_PROBE) {
            idleTicks = 0;
            host.probeLog(() -> {});
        }
    }

    StorePace pace() {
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
