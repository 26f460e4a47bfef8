package io.landfall.server.disk;

import io.landfall.api.NodeStatus;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.DiskLevel;
import io.landfall.core.model.DiskReport;
import io.landfall.core.model.FullDisks;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.replication.Room;
import io.landfall.replication.log.SharedLog;
import io.landfall.storage.Store;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Judges this node's disk by its [DiskBudget], and keeps what the directory says of the others. Any thread may call.
///
/// Invariant: the node's own work never fills its disk, whatever it hears or fails to hear. The directory has writes
/// refused well before that. If they go on, the node stops taking entries, and copies are admitted here too.
public final class DiskWatch implements Room {
    private static final Logger LOG = LoggerFactory.getLogger(DiskWatch.class);

    /// Of the log's rate, at each review.
    private static final double DECAY = 0.95;

    private static final int REVIEWS_BETWEEN_FLUSHES = 20;

    private final Store store;
    private final SharedLog log;
    private final long checkpointBytes;
    private final IntSupplier clusterVersion;
    private final LongSupplier nanoTime;
    private final CopyClaims copies;
    private final FillRate fillRate = new FillRate();

    private volatile FullDisks fullDisks = FullDisks.NONE;
    private volatile int sharers = 1;
    private volatile long logBytesPerSecond;
    private volatile long logShareBytes = Long.MAX_VALUE;
    private volatile DiskLevel level = DiskLevel.ROOMY;
    private boolean isUsedUp;
    private DiskLevel reportedLevel = DiskLevel.ROOMY;
    private int reviewsBeforeAFlush;
    private long reviewedNanos;
    private long logEnd = -1;

    public DiskWatch(
            Store store, SharedLog log, long checkpointBytes, IntSupplier clusterVersion, LongSupplier nanoTime) {
        this.store = store;
        this.log = log;
        this.checkpointBytes = checkpointBytes;
        this.clusterVersion = clusterVersion;
        this.nanoTime = nanoTime;
        copies = new CopyClaims(this::budget, store::bytesOf, nanoTime);
    }

    /// Call about twice a second, once the log has been replayed.
    public synchronized void review() {
        long now = nanoTime.getAsLong();
        measureTheLog(now);
        DiskBudget budget = budget();
        logShareBytes = budget.logShareBytes();
        DiskLevel next = levelBy(budget);
        if (next != level) {
            say(next, budget);
            level = next;
        }
        // Unflushed rows count in full, though many only overwrite others. No checkpoint may come to show that.
        if (level != DiskLevel.ROOMY
                && budget.space().unflushedBytes() > budget.marginBytes() / 8
                && --reviewsBeforeAFlush < 0) {
            reviewsBeforeAFlush = REVIEWS_BETWEEN_FLUSHES;
            var _ = store.flush();
        }
        store.keepFree(
                budget.floorBytes()
                        + budget.marginBytes()
                        + sharers * budget.space().unflushedBytes(),
                sharers,
                level != DiskLevel.ROOMY || copies.waiting() > 0);
        fillRate.add(now, budget.roomBytes());
    }

    /// The rate does not fall while writes are refused, since they would come back at it.
    private void measureTheLog(long nowNanos) {
        long end = log.end();
        long rate = logEnd < 0 ? 0 : (long) (1e9 * (end - logEnd) / Math.max(1, nowNanos - reviewedNanos));
        logBytesPerSecond = Math.max(rate, (long) ((level == DiskLevel.ROOMY ? DECAY : 1) * logBytesPerSecond));
        logEnd = end;
        reviewedNanos = nowNanos;
    }

    private DiskLevel levelBy(DiskBudget budget) {
        if (budget.spareBytes() < budget.fullBytes() + (level == DiskLevel.FULL ? budget.marginBytes() : 0)) {
            return DiskLevel.FULL;
        }
        return budget.roomBytes() < (level == DiskLevel.ROOMY ? 0 : budget.marginBytes())
                ? DiskLevel.NEARLY_FULL
                : DiskLevel.ROOMY;
    }

    private static void say(DiskLevel next, DiskBudget budget) {
        if (next == DiskLevel.ROOMY) {
            LOG.info("This node's disk has room again.");
        } else {
            LOG.warn(
                    "This node's disk is {}: {} MiB are free, and it keeps {} for merging and as a reserve. Give it more"
                            + " room, join nodes, or drop or prune data.",
                    next == DiskLevel.FULL ? "full" : "nearly full",
                    budget.space().freeBytes() >> 20,
                    (budget.space().freeBytes() - budget.roomBytes()) >> 20);
        }
    }

    private DiskBudget budget() {
        return new DiskBudget(store.space(), sharers, checkpointBytes, log.end() - log.start(), logBytesPerSecond);
    }

    private boolean mayTell() {
        return clusterVersion.getAsInt() >= ClusterVersion.DISK_ROOM;
    }

    /// Whether the directory should hear from this node at once.
    public synchronized boolean hasNews() {
        return level != reportedLevel && mayTell();
    }

    /// @param led the groups that this node leads
    public synchronized @Nullable DiskReport report(List<Integer> led) {
        if (!mayTell()) {
            return null;
        }
        reportedLevel = level;
        DiskBudget budget = budget();
        return new DiskReport(
                budget.space().disk(),
                level,
                budget.roomBytes(),
                budget.capacityBytes(),
                led.stream()
                        .map(group -> new DiskReport.Size(group, store.bytesOf(group)))
                        .toList(),
                copies.unfit(),
                fullDisks,
                sharers);
    }

    public void heard(ToGateway.Disks news) {
        fullDisks = news.full();
        if (news.sharers() != ToGateway.Disks.UNCHANGED) {
            sharers = news.sharers();
        }
    }

    public FullDisks fullDisks() {
        return fullDisks;
    }

    /// @param refusesWrites whether any of this node's groups does
    public synchronized NodeStatus.Disk describe(boolean refusesWrites) {
        DiskBudget budget = budget();
        long room = level == DiskLevel.ROOMY ? Math.max(0, budget.roomBytes()) : 0;
        NodeStatus.Disk.Builder disk = NodeStatus.Disk.newBuilder()
                .setHeldBytes(budget.space().heldBytes())
                .setRoomBytes(room)
                .setNearlyFull(level != DiskLevel.ROOMY)
                .setTakesNoEntries(isUsedUp)
                .setRefusesWrites(refusesWrites)
                .setCopiesWaiting(copies.waiting());
        if (level == DiskLevel.ROOMY) {
            fillRate.secondsUntilGone(room).ifPresent(disk::setSecondsUntilFull);
        } else {
            disk.setSecondsUntilFull(0);
        }
        return disk.build();
    }

    @Override
    public long bytesToOffer(int group) {
        return mayTell() ? store.bytesOf(group) : 0;
    }

    @Override
    public Optional<Claim> claim(int group, long bytes) {
        return copies.claim(group, bytes);
    }

    @Override
    public long logBytes() {
        return logShareBytes;
    }

    @Override
    public boolean isShort() {
        return level != DiskLevel.ROOMY;
    }

    @Override
    public boolean isScarce() {
        return level == DiskLevel.FULL;
    }

    @Override
    public synchronized boolean isUsedUp() {
        DiskBudget budget = budget();
        boolean was = isUsedUp;
        isUsedUp = budget.spareBytes() < budget.floorBytes() + (was ? budget.marginBytes() : 0);
        if (isUsedUp && !was) {
            LOG.warn("This node takes no more entries, so that its disk does not fill. It hands over what it leads, and"
                    + " catches up by itself once there is room.");
        }
        return isUsedUp;
    }
}
