package io.landfall.server.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Longs;
import io.landfall.core.directory.BalancingSettings;
import io.landfall.replication.Groups;
import io.landfall.server.clock.AgeSource;
import io.landfall.server.common.Platform;
import io.landfall.storage.Store;
import java.time.Duration;

/// This node's lease: the latest time at which the directory answered it, while its logs showed every move that the
/// answer did. It must outlive a reboot, so it goes by wall time.
///
/// Invariant: it never ends later than the directory thinks. So it counts from a time that most of a group's clocks
/// had reached when the question was sent, and a store that has no record of it has none. Whether it has ended is not
/// for this node's clock to say, but for those of the group that asks. It only ever makes a cold start wait.
///
/// It also keeps the date of the oldest lease of any node, and so can vouch for those that have no record of theirs.
///
/// The store is flushed too seldom for the short lease, so the date of that goes to the log.
public final class DirectoryLease {
    /// @param asked when the question was sent
    /// @param oldestLeaseMillis how much earlier another node's lease may have begun
    public record Grant(AgeSource.Span asked, int oldestLeaseMillis) {
        /// For a move that is under way, the directory may already have found that a node needs no witnesses.
        public Grant forThisNodeAlone() {
            return new Grant(asked, Integer.MAX_VALUE);
        }
    }

    private static final byte[] OWN_ROW = {'t'};
    private static final byte[] OLDEST_ROW = {'u'};
    private static final int LEAST_SAVES_WITHIN_LIMIT = 10;

    private record Dates(long ownMicros, long oldestMicros) {}

    private final Platform platform;
    private final long limitMicros;
    private final long shortLimitMicros;
    private final long mostUnsavedMicros;
    private volatile Dates dates;
    private volatile long shortMicros;
    private Dates saved;

    /// @param phase from 0 to 1. It shortens the time between flushes by up to a quarter, so that nodes take turns
    DirectoryLease(Platform platform, Duration replaceAfter, double phase) {
        this.platform = platform;
        limitMicros = NANOSECONDS.toMicros(BalancingSettings.lease(replaceAfter).toNanos());
        shortLimitMicros =
                NANOSECONDS.toMicros(BalancingSettings.shortLease(replaceAfter).toNanos());
        mostUnsavedMicros = (long) ((1 - phase / 4) * limitMicros / LEAST_SAVES_WITHIN_LIMIT);
        saved = new Dates(read(OWN_ROW), read(OLDEST_ROW));
        dates = saved;
        shortMicros = saved.ownMicros;
    }

    private long read(byte[] row) {
        byte[] date = platform.store().readNow(CatalogCache.ROWS, rows -> rows.get(Store.Table.STATE, row));
        return date == null ? Groups.Lease.NEVER : Longs.fromByteArray(date);
    }

    void resume(long loggedMicros) {
        shortMicros = loggedMicros;
    }

    /// Returns whether the caller must flush. Every renewal is written, so a busy node's checkpoints make that
    /// needless.
    synchronized boolean renew(Grant grant, Groups groups) {
        long own = grant.asked.earliestMicros();
        long oldest = own - MILLISECONDS.toMicros(grant.oldestLeaseMillis);
        Dates next = new Dates(renewed(dates.ownMicros, own, grant), renewed(dates.oldestMicros, oldest, grant));
        if (!next.equals(dates)) {
            var _ = platform.store().write(CatalogCache.ROWS, rows -> {
                rows.put(Store.Table.STATE, OWN_ROW, Longs.toByteArray(next.ownMicros));
                rows.put(Store.Table.STATE, OLDEST_ROW, Longs.toByteArray(next.oldestMicros));
            });
        }
        dates = next;
        shortMicros = next.ownMicros;
        if (shortLimitMicros < limitMicros) {
            groups.logLease(next.ownMicros);
        }
        return !isClose(next.ownMicros, saved.ownMicros) || !isClose(next.oldestMicros, saved.oldestMicros);
    }

    /// A flush begins that will cover every renewal so far.
    synchronized void noteFlush() {
        saved = dates;
    }

    /// A date goes back only if most clocks have.
    private static long renewed(long old, long granted, Grant grant) {
        return old > grant.asked.latestMicros() ? granted : Math.max(old, granted);
    }

    private boolean isClose(long date, long other) {
        return Math.abs(date - other) < mostUnsavedMicros;
    }

    boolean hasHadALease() {
        return dates.ownMicros != Groups.Lease.NEVER;
    }

    Groups.Lease lease() {
        Dates now = dates;
        return new Groups.Lease(
                now.ownMicros,
                now.oldestMicros,
                limitMicros,
                shortMicros,
                shortLimitMicros,
                platform.wallMicros().getAsLong(),
                NANOSECONDS.toMicros(platform.upNanos().getAsLong()));
    }
}
