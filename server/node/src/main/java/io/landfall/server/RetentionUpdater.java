package io.landfall.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.Duration;
import com.google.protobuf.util.Durations;
import io.grpc.Status;
import io.landfall.core.message.ToDirectory;
import io.landfall.core.model.Retention;
import io.landfall.replication.loop.Loop;
import io.landfall.server.catalog.CatalogCache;
import io.landfall.server.clock.QuorumClock;
import io.landfall.server.common.ApiException;
import io.landfall.server.group.LocalGroups;
import java.util.concurrent.CompletableFuture;

/// Carries the operator's retention from the API to the directory, and from the catalog to the groups' leaders.
final class RetentionUpdater {
    private static final long TICK_NANOS = SECONDS.toNanos(1);
    private static final long LONGEST_SECONDS = 100 * 366 * 86_400L;

    private final CatalogCache catalog;
    private final LocalGroups members;
    private final QuorumClock clocks;

    RetentionUpdater(CatalogCache catalog, LocalGroups members, QuorumClock clocks) {
        this.clocks = clocks;
        this.catalog = catalog;
        this.members = members;
    }

    /// Call once, on the catalog's loop. Pruning cannot be undone, so a node that may have missed a longer retention
    /// does none, and nor does one that cannot check its clock against those of other nodes.
    void keepTicking(Loop loop) {
        Retention retention = catalog.get().retention();
        if (catalog.get().retentionVersion() > 0 && catalog.isFresh(loop.nanoTime())) {
            clocks.agreeAndAskAgain().ifPresent(wallMillis -> members.age(retention, wallMillis));
        }
        loop.schedule(TICK_NANOS, () -> keepTicking(loop));
    }

    /// The shards' clocks may jump to the time in the request, so that must not be one node's alone.
    CompletableFuture<ToDirectory.Retain> request(io.landfall.api.Retention asked, int knownVersion) {
        long outcomes = asked.hasOutcomes() ? millis(asked.getOutcomes()) : ToDirectory.Retain.UNCHANGED;
        long changes = asked.hasChanges() ? millis(asked.getChanges()) : ToDirectory.Retain.UNCHANGED;
        long feed = asked.hasFeed() ? millis(asked.getFeed()) : ToDirectory.Retain.UNCHANGED;
        CompletableFuture<Long> setAt = new CompletableFuture<>();
        if (outcomes == ToDirectory.Retain.UNCHANGED || outcomes == Retention.FOR_EVER) {
            setAt.complete(0L);
        } else {
            clocks.agreeOnce(agreed -> agreed.ifPresentOrElse(
                    setAt::complete,
                    () -> setAt.completeExceptionally(new ApiException(
                            Status.Code.UNAVAILABLE,
                            "too few of the directory's nodes told this one the time, so nothing was changed;"
                                    + " check `landfall status`, and send this again"))));
        }
        return setAt.thenApply(
                millis -> new ToDirectory.Retain(new Retention(outcomes, changes, millis, feed), knownVersion));
    }

    static io.landfall.api.Retention describe(Retention retention) {
        return io.landfall.api.Retention.newBuilder()
                .setOutcomes(Durations.fromMillis(retention.outcomesMillis()))
                .setChanges(Durations.fromMillis(retention.changesMillis()))
                .setFeed(Durations.fromMillis(retention.feedMillis()))
                .build();
    }

    private static long millis(Duration kept) {
        boolean forEver = kept.equals(Duration.getDefaultInstance());
        if (!forEver && (!Durations.isValid(kept) || kept.getSeconds() < 1 || kept.getSeconds() > LONGEST_SECONDS)) {
            throw ApiException.invalid("a retention must be between a second and 100 years, or 0 to keep for ever");
        }
        return Durations.toMillis(kept);
    }
}
