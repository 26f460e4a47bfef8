package io.landfall.server.budget;

import com.google.common.base.Throwables;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Lets a bounded amount of work run at once, in the order of a [FairQueue]. Nothing blocks, and any thread may call.
///
/// Work starts while the running weight is below the limits, so work of any weight starts in the end.
public final class FairSemaphore {
    /// One piece of work, from waiting until it is released.
    public final class Permit {
        private final int client;
        private final long weight;
        private final Work work;
        private boolean released;

        private Permit(int client, long weight, Work work) {
            this.client = client;
            this.weight = weight;
            this.work = work;
        }

        /// Call when the work has finished. A second call does nothing.
        public void release() {
            synchronized (FairSemaphore.this) {
                if (released) {
                    return;
                }
                released = true;
                count(this, -weight);
            }
            startWhatFits();
        }

        /// Says whether the work had yet to start. Then it never will.
        public boolean withdraw() {
            synchronized (FairSemaphore.this) {
                return waiting.remove(client, this);
            }
        }
    }

    public interface Work {
        /// Runs on the thread that made room, so it must be brief.
        void start(Permit permit);
    }

    private final long limit;
    private final long limitPerTenant;
    private final FairQueue<Permit> waiting = new FairQueue<>();
    private final Map<Integer, Long> runningByTenant = new HashMap<>();
    private long running;

    /// Keeps work that is released as soon as it starts from recursing through the whole queue.
    private boolean starting;

    public FairSemaphore(long limit, long limitPerTenant) {
        this.limit = limit;
        this.limitPerTenant = limitPerTenant;
    }

    public Permit acquire(int client, long weight, Work work) {
        Permit permit = new Permit(client, weight, work);
        synchronized (this) {
            waiting.add(client, permit);
        }
        startWhatFits();
        return permit;
    }

    /// Work that throws gives up its permit, and the first exception is passed on once the rest have started.
    private void startWhatFits() {
        synchronized (this) {
            if (starting) {
                return;
            }
            starting = true;
        }
        Throwable thrown = null;
        for (Permit next = takeNext(); next != null; next = takeNext()) {
            try {
                next.work.start(next);
            } catch (RuntimeException | Error e) {
                thrown = thrown == null ? e : thrown;
                next.release();
            }
        }
        if (thrown != null) {
            Throwables.throwIfUnchecked(thrown);
        }
    }

    private synchronized @Nullable Permit takeNext() {
        Permit next = running >= limit
                ? null
                : waiting.poll(tenant -> runningByTenant.getOrDefault(tenant, 0L) < limitPerTenant);
        starting = next != null;
        if (next != null) {
            count(next, next.weight);
        }
        return next;
    }

    private void count(Permit permit, long weight) {
        running += weight;
        runningByTenant.merge(ClientIds.tenant(permit.client), weight, (a, b) -> a + b == 0 ? null : a + b);
    }
}
