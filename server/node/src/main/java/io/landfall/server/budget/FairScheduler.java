package io.landfall.server.budget;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;

/// Shares one event loop's time between the tenants that bring it new work. Use it on that loop. Commits, cancels
/// and replication do not pass through it, and so never wait here.
///
/// Small work runs at once while the loop has time to spare. Otherwise it waits, and the tenant that has had the
/// least time goes next, as in start-time fair queueing. A tenant's bulk work takes turns as if it were another
/// tenant's, so an import does not hold up its own bookings.
///
/// Most of a request's cost comes later, as rounds and answers. So while several tenants are active, the loop rests
/// from queued work after each slice.
public final class FairScheduler {
    /// Runs a task on the loop, in a later turn.
    public interface Timer {
        void schedule(long delayNanos, Runnable task);
    }

    /// How long new work may keep the loop from everything else.
    private static final long SLICE_NANOS = MILLISECONDS.toNanos(2);

    /// Keeps a pause of the process, which makes a slice look long, from being paid for again.
    private static final long MOST_REST_NANOS = MILLISECONDS.toNanos(8);

    /// A task has its own identity in a queue, even if it is queued twice.
    private static final class Queued {
        final int client;
        final Runnable task;

        Queued(int client, Runnable task) {
            this.client = client;
            this.task = task;
        }
    }

    /// One tenant's small or bulk work, while any of it waits.
    private static final class Flow {
        final int id;
        final FairQueue<Queued> queue = new FairQueue<>();

        /// Starts at what the flow that was last served had had, so that idle time earns nothing.
        long servedNanos;

        Flow(int id, long servedNanos) {
            this.id = id;
            this.servedNanos = servedNanos;
        }
    }

    private final LongSupplier clock;
    private final Timer timer;
    private final Map<Integer, Flow> flows = new HashMap<>();
    private final PriorityQueue<Flow> leastServed =
            new PriorityQueue<>(Comparator.comparingLong(flow -> flow.servedNanos));
    private final ActiveTenants activeTenants;
    private long virtualNanos;
    private boolean scheduled;

    /// The time spent on work that ran at once, less the time that has since gone to anything else.
    private long burstNanos;

    private long burstEndNanos;

    public FairScheduler(LongSupplier clock, Timer timer) {
        this.clock = clock;
        this.timer = timer;
        activeTenants = new ActiveTenants(clock);
        burstEndNanos = clock.getAsLong();
    }

    /// Runs the task now or later. One connection's tasks of one size run in order.
    ///
    /// @param bytes what the work occupies, which tells bulk work from small
    public void run(int client, long bytes, Runnable task) {
        activeTenants.note(client);
        boolean bulk = MemoryBudget.isBulk(bytes);
        int id = 2 * ClientIds.tenant(client) + (bulk ? 1 : 0);
        long start = clock.getAsLong();
        burstNanos = Math.max(0, burstNanos - (start - burstEndNanos));
        burstEndNanos = start;
        if (bulk || burstNanos >= SLICE_NANOS || (scheduled && flows.containsKey(id))) {
            enqueue(id, client, task);
        } else {
            task.run();
            burstEndNanos = clock.getAsLong();
            burstNanos += Math.min(burstEndNanos - start, SLICE_NANOS);
        }
    }

    /// As [#run] for small work, but never at once.
    public void runLater(int client, Runnable task) {
        enqueue(2 * ClientIds.tenant(client), client, task);
    }

    private void enqueue(int id, int client, Runnable task) {
        Flow flow = flows.get(id);
        if (flow == null) {
            flow = new Flow(id, virtualNanos);
            flows.put(id, flow);
            leastServed.add(flow);
        }
        flow.queue.add(client, new Queued(client, task));
        if (!scheduled) {
            scheduled = true;
            timer.schedule(0, this::serve);
        }
    }

    /// A task that throws ends the slice, but the others are still served.
    private void serve() {
        long start = clock.getAsLong();
        try {
            while (!leastServed.isEmpty() && clock.getAsLong() - start < SLICE_NANOS) {
                runNextOf(leastServed.remove());
            }
        } finally {
            scheduled = !flows.isEmpty();
            if (scheduled) {
                long rest = Math.min(clock.getAsLong() - start, MOST_REST_NANOS);
                timer.schedule(activeTenants.isPresent() ? rest : 0, this::serve);
            }
        }
    }

    private void runNextOf(Flow flow) {
        virtualNanos = flow.servedNanos;
        long start = clock.getAsLong();
        try {
            Queued next = requireNonNull(flow.queue.poll(_ -> true));
            activeTenants.note(next.client);
            next.task.run();
        } finally {
            // At least a nanosecond, so that flows also alternate under a clock that stands still.
            flow.servedNanos += Math.max(1, clock.getAsLong() - start);
            if (flow.queue.isEmpty()) {
                flows.remove(flow.id);
            } else {
                leastServed.add(flow);
            }
        }
    }
}
