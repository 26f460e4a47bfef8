package io.landfall.server.budget;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.runtime.MemoryAccount;
import java.util.function.LongSupplier;

/// Whether more than one tenant is bringing work. One that is alone need leave nothing to others, and a scrape of
/// the metrics does not end that. Any thread may call, and nothing is written while the tenant stays the same.
/// Threads that race can lose a count, which does no harm.
final class ActiveTenants {
    private static final long RECENT_NANOS = SECONDS.toNanos(1);

    /// How often the work must change from one tenant to another.
    private static final int CHANGES_PER_SECOND = 32;

    private final LongSupplier clock;
    private volatile int lastTenant = -1;
    private int changes;
    private volatile long countedSinceNanos;
    private volatile long changedNanos;

    ActiveTenants(LongSupplier clock) {
        this.clock = clock;
        countedSinceNanos = clock.getAsLong();
        changedNanos = countedSinceNanos - RECENT_NANOS;
    }

    void note(int client) {
        int tenant = ClientIds.tenant(client);
        if (tenant != lastTenant && client != MemoryAccount.NO_CLIENT) {
            lastTenant = tenant;
            if (++changes >= CHANGES_PER_SECOND) {
                long now = clock.getAsLong();
                changedNanos = now - countedSinceNanos < RECENT_NANOS ? now : changedNanos;
                countedSinceNanos = now;
                changes = 0;
            }
        }
    }

    boolean isPresent() {
        return clock.getAsLong() - changedNanos < RECENT_NANOS;
    }
}
