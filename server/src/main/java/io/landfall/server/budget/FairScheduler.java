package io.landfall.server.budget;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/// Shares one event loop's time between the clients that bring it new work. Use it on that loop. Commits, cancels and
/// replication do not pass through it, and so never wait here.
///
/// A tenant's small work runs at once until it has had its allowance of one turn. The rest waits in a [FairQueue],
/// and so does whatever that tenant sends meanwhile. Bulk work always waits, in a queue of its own. A modest client
/// thus never queues behind a greedy one.
///
/// While a modest client is active, the tenant with the longest queue is served a millisecond at a time, with rests
/// in between. Most of a request's cost comes in later turns, as rounds and answers, so a slice also has a quota of
/// tasks, which halves whenever the loop is late. With nobody else to serve, a queue gets the whole loop.
public final class FairScheduler {
    /// Runs a task on the loop, in a later turn.
    public interface Timer {
        void schedule(long delayNanos, Runnable task);
    }

    /// A tenant's allowance. The number of tasks counts only while another tenant is active.
    private static final long AT_ONCE_NANOS = MILLISECONDS.toNanos(4);

    private static final int AT_ONCE_TASKS = 256;

    /// The end of a turn is looked for only once part of an allowance is used, which spares a quiet loop many timers.
    private static final int UNWATCHED_SHARE = 4;

    private static final long SHARED_SLICE_NANOS = MILLISECONDS.toNanos(1);
    private static final long LONE_SLICE_NANOS = MILLISECONDS.toNanos(20);
    private static final long ACTIVE_NANOS = MILLISECONDS.toNanos(100);
    private static final long LATE_NANOS = MILLISECONDS.toNanos(3);
    private static final int LEAST_QUOTA = 32;

    /// Bulk work rests for small work only above this many tasks in [#ACTIVE_NANOS]. A reader of large pages would
    /// otherwise give way to its own requests.
    private static final int BUSY_TASKS = 32;

    /// A task has its own identity in a queue, even if it is queued twice.
    private static final class Queued {
        final int client;
        final Runnable task;

        Queued(int client, Runnable task) {
            this.client = client;
            this.task = task;
        }
    }

    /// What one tenant has run at once in this turn.
    private static final class Usage {
        long nanos;
        int tasks;
    }

    private final LongSupplier clock;
    private final Timer timer;

    /// Small work gets half of a shared loop at most, and bulk work a quarter. The limits on a rest keep a pause of
    /// the process, which makes a slice look long, from being paid for again.
    private final Lane small = new Lane(1, MILLISECONDS.toNanos(4));

    private final Lane bulk = new Lane(3, MILLISECONDS.toNanos(100));
    private final Map<Integer, Usage> usageByTenant = new HashMap<>();
    private boolean watchingTurn;

    /// The tenant that last ran small work at once, its usage and when that was; and when any other tenant last did.
    private int lastTenant = -1;

    private Usage lastUsage = new Usage();
    private long lastNanos;
    private long otherTenantsNanos;

    /// When [#BUSY_TASKS] small tasks last ran within one period.
    private long busyNanos;

    private long periodStartNanos;
    private int tasksInPeriod;

    public FairScheduler(LongSupplier clock, Timer timer) {
        this.clock = clock;
        this.timer = timer;
        lastNanos = clock.getAsLong() - ACTIVE_NANOS;
        otherTenantsNanos = lastNanos;
        busyNanos = lastNanos;
    }

    /// Runs the task now or later.
    ///
    /// @param bytes what the work occupies, which tells bulk work from small
    public void run(int client, long bytes, Runnable task) {
        if (MemoryBudget.isBulk(bytes)) {
            bulk.add(client, task);
        } else if (wouldRunAtOnce(client)) {
            runAtOnce(ClientIds.tenant(client), task);
        } else {
            small.add(client, task);
        }
    }

    /// Of the client's next small task.
    public boolean wouldRunAtOnce(int client) {
        int tenant = ClientIds.tenant(client);
        Usage usage = usageOf(tenant);
        return usage.nanos < AT_ONCE_NANOS
                && (usage.tasks < AT_ONCE_TASKS || !hasCompany(tenant, lastNanos))
                && !small.queue.hasTenantOf(client);
    }

    private Usage usageOf(int tenant) {
        return tenant == lastTenant ? lastUsage : usageByTenant.computeIfAbsent(tenant, _ -> new Usage());
    }

    private boolean hasCompany(int tenant, long nowNanos) {
        return nowNanos - (tenant == lastTenant ? otherTenantsNanos : lastNanos) < ACTIVE_NANOS;
    }

    private void runAtOnce(int tenant, Runnable task) {
        Usage usage = usageOf(tenant);
        if (tenant != lastTenant) {
            otherTenantsNanos = lastNanos;
            lastTenant = tenant;
            lastUsage = usage;
        }
        long start = clock.getAsLong();
        task.run();
        lastNanos = clock.getAsLong();
        usage.nanos += lastNanos - start;
        usage.tasks++;
        if (++tasksInPeriod == BUSY_TASKS) {
            busyNanos = lastNanos - periodStartNanos < ACTIVE_NANOS ? lastNanos : busyNanos;
            periodStartNanos = lastNanos;
            tasksInPeriod = 0;
        }
        if (!watchingTurn
                && (usage.nanos >= AT_ONCE_NANOS / UNWATCHED_SHARE || usage.tasks >= AT_ONCE_TASKS / UNWATCHED_SHARE)) {
            watchingTurn = true;
            timer.schedule(0, this::renewAllowances);
        }
    }

    private void renewAllowances() {
        watchingTurn = false;
        usageByTenant.clear();
        lastUsage = new Usage();
        usageByTenant.put(lastTenant, lastUsage);
    }

    private final class Lane {
        final FairQueue<Queued> queue = new FairQueue<>();
        private final int restPerSlice;
        private final long mostRestNanos;
        private boolean scheduled;
        private long dueNanos;
        private int quota = LEAST_QUOTA;

        Lane(int restPerSlice, long mostRestNanos) {
            this.restPerSlice = restPerSlice;
            this.mostRestNanos = mostRestNanos;
        }

        void add(int client, Runnable task) {
            queue.add(client, new Queued(client, task));
            if (!scheduled) {
                scheduled = true;
                serveAfter(0);
            }
        }

        private void serveAfter(long delayNanos) {
            dueNanos = clock.getAsLong() + delayNanos;
            timer.schedule(delayNanos, this::serve);
        }

        /// A rest follows even the last task, or a client that sends one bulk call at a time would never have one.
        private void serve() {
            int greediest = queue.longestTenant();
            if (greediest < 0) {
                scheduled = false;
                return;
            }
            long start = clock.getAsLong();
            if (equals(bulk)) {
                // Bulk work gives way to its own tenant's small work too.
                boolean shared = start - busyNanos < ACTIVE_NANOS || !small.queue.isEmpty();
                var _ = runSome(_ -> true, Integer.MAX_VALUE, shared ? SHARED_SLICE_NANOS : LONE_SLICE_NANOS);
                restAfter(start, shared);
                return;
            }
            boolean shared = queue.hasSeveralTenants() || hasCompany(greediest, start);
            quota = start - dueNanos > LATE_NANOS ? Math.max(LEAST_QUOTA, quota / 2) : quota;
            // The others are here only because of a burst or a pause, and would never catch up within the quota.
            var _ = runSome(tenant -> tenant != greediest, AT_ONCE_TASKS, AT_ONCE_NANOS);
            long greedyStart = clock.getAsLong();
            int tasks = runSome(
                    tenant -> tenant == greediest,
                    shared ? quota : Integer.MAX_VALUE,
                    shared ? SHARED_SLICE_NANOS : LONE_SLICE_NANOS);
            quota += tasks == quota ? quota / 8 : 0;
            restAfter(greedyStart, shared);
        }

        private int runSome(IntPredicate ofTenant, int mostTasks, long mostNanos) {
            long start = clock.getAsLong();
            int tasks = 0;
            for (Queued next;
                    tasks < mostTasks && clock.getAsLong() - start < mostNanos && (next = queue.poll(ofTenant)) != null;
                    tasks++) {
                next.task.run();
            }
            return tasks;
        }

        private void restAfter(long startNanos, boolean shared) {
            serveAfter(shared ? Math.min(restPerSlice * (clock.getAsLong() - startNanos), mostRestNanos) : 0);
        }
    }
}
