package io.landfall.backup;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// When to begin a new chain, and when to delete old ones.
///
/// @param fullEvery null to add to one chain for ever
/// @param keep null to delete none
/// @param clock this machine's. A chain is old only if both it and the cluster's say so
public record Rotation(
        @Nullable Duration fullEvery, @Nullable Duration keep, InstantSource clock) {
    public static final Rotation NONE = new Rotation(null, null, InstantSource.system());

    /// For a backup that does not follow, which knows no later time of the cluster's yet.
    public boolean isFullDueIn(BackupFolder folder) {
        return fullEvery != null && folder.newest() instanceof Chain chain && isFullDue(chain, clock.instant());
    }

    boolean isFullDue(Chain chain, Instant now) {
        return fullEvery != null
                && chain.isFinished()
                && hasPassed(fullEvery, chain.first().time(), now);
    }

    /// Also if `then` is that far ahead. A clock was wrong, and to wait for its date could take years.
    public static boolean hasPassed(Duration time, Instant then, Instant now) {
        return Duration.between(then, now).abs().compareTo(time) >= 0;
    }

    /// Deletes the chains, from the oldest on, that have no cut young enough to keep.
    ///
    /// @param verified has just been read back. Only earlier ones go, so the last good chain never does
    void prune(BackupFolder folder, Chain verified, Reporter reporter) throws IOException {
        if (keep == null) {
            return;
        }
        long ownNow = clock.millis();
        long horizon = verified.last().millis() - keep.toMillis();
        List<ChainStore.Listed> earlier = folder.store.chains().stream()
                .takeWhile(chain -> chain.name().compareTo(verified.name()) < 0)
                .toList();
        int old = earlier.size();
        // A chain with no end, or one that has yet to come, goes by those after it. No other may, since a clock can
        // have been behind for them.
        long nextBegan = Math.min(verified.first().millis(), verified.last().millis());
        long nextSaved = ownNow;
        for (int i = earlier.size() - 1; i >= 0; i--) {
            Chain chain = BackupFolder.ifReadable(earlier.get(i))
                    .filter(Chain::isFinished)
                    .orElse(null);
            long end = chain == null
                    ? nextBegan
                    : Math.max(chain.first().millis(), chain.last().millis());
            long ownEnd;
            if (chain != null && chain.manifest.savedMillis != 0) {
                end = end > verified.last().millis() ? nextBegan : end;
                nextSaved = chain.manifest.savedMillis > ownNow ? nextSaved : chain.manifest.savedMillis;
                ownEnd = nextSaved;
            } else {
                end = end > Math.max(ownNow, verified.last().millis()) ? nextBegan : end;
                ownEnd = end;
            }
            old = end >= horizon || ownEnd >= ownNow - keep.toMillis() ? i : old;
            nextBegan = chain == null
                    ? nextBegan
                    : Math.min(nextBegan, chain.first().millis());
        }
        // An unfinished chain has no cut. It only tells a restore from an earlier one what came later.
        while (old < earlier.size()
                && BackupFolder.ifReadable(earlier.get(old))
                        .filter(chain -> !chain.isFinished())
                        .isPresent()) {
            old++;
        }
        for (ChainStore.Listed chain : earlier.subList(0, old)) {
            requireOfTheSameCluster(chain, verified);
            folder.store.discard(chain.name());
            folder.store.sweep();
            reporter.say(
                    "Deleted " + chain.name() + ", which had no cut as late as " + Instant.ofEpochMilli(horizon) + ".");
        }
    }

    /// A backup looks for other clusters' chains only when it starts, and passes over any that a later version wrote.
    private static void requireOfTheSameCluster(ChainStore.Listed listed, Chain verified) {
        try {
            Chain chain = Chain.open(listed.opener().get());
            if (!chain.cluster().equals(verified.cluster())) {
                throw new BackupException(chain + " is a backup of another cluster; move it elsewhere");
            }
        } catch (BackupException.Damaged _) {
            // It belongs to no cluster any more, and may hold values that have been erased.
        }
    }
}
