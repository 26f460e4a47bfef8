package io.landfall.backup;

import io.landfall.core.ledger.LedgerRecords;
import io.landfall.core.model.Cut;
import io.landfall.core.model.TransactionId;
import io.landfall.core.wire.Bytes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Finds the cut that a [Target] names, as it is shown a folder's chains from the newest to the oldest.
final class CutFinder {
    private final Target target;

    /// Whether a chain that was shown has the landing that a [Target.Before] names.
    private boolean hasLanded;

    CutFinder(Target target) {
        this.target = target;
    }

    @Nullable
    Cut findIn(Chain chain) {
        return switch (target) {
            case Target.Latest _ -> numbered(chain, chain.last().cut());
            case Target.AtCut(long number) -> numbered(chain, number);
            case Target.AtTime(Instant time) -> takenBy(chain, time);
            case Target.Before(String id) -> before(chain, Bytes.of(id));
        };
    }

    /// Throws if the target may as well mean a point of an older chain, or one between two chains.
    void requireOneMeaning(Cut found, Chain chain, List<Chain> older) {
        if (target instanceof Target.AtCut(long number)) {
            for (Chain other : older) {
                if (other.hasCut(number)) {
                    throw new BackupException(
                            "cut " + number + " is in both " + other + " and " + chain
                                    + ", so the cluster must have been started from old copies of its disks between them; name the folder that you mean");
                }
            }
        } else if (target instanceof Target.AtTime(Instant time)) {
            for (Chain other : older) {
                if (other.last().millis() > found.millis()) {
                    throw wentBack(time, other.last() + " is an earlier one", found);
                }
            }
            // Only the outcomes have times from between two chains.
            chain.forEachLandedRow(landed -> {
                Instant began = Instant.ofEpochMilli(landed.outcome().stamp().millis());
                if (began.isAfter(time)) {
                    throw wentBack(time, "it holds '" + landed.id() + "', of " + began, found);
                }
            });
        }
    }

    private static BackupException wentBack(Instant time, String evidence, Cut found) {
        return new BackupException("the cluster's clock went back: " + time + " may mean "
                + new RestorePoint(found.number(), found.millis()) + ", but " + evidence
                + "; choose with --cut, or use --before");
    }

    private static @Nullable Cut numbered(Chain chain, long number) {
        return chain.hasCut(number) ? chain.cut(number) : null;
    }

    private static @Nullable Cut takenBy(Chain chain, Instant time) {
        if (!chain.isFinished() || chain.first().time().isAfter(time)) {
            return null;
        }
        // Each cut has the time of the node that took it, and a clock may step back.
        AtomicLong firstLater = new AtomicLong(Long.MAX_VALUE);
        Cut last = chain.lastCut(chain.bytes(), cut -> {
            boolean isLater = Instant.ofEpochMilli(cut.millis()).isAfter(time);
            if (isLater) {
                firstLater.accumulateAndGet(cut.number(), Math::min);
            }
            return !isLater;
        });
        if (last != null && last.number() > firstLater.get()) {
            throw new BackupException("the cluster's clock went back, so " + time + " may mean cut "
                    + (firstLater.get() - 1) + " or cut " + last.number() + "; choose with --cut, or use --before");
        }
        return last;
    }

    /// A chain that knows nothing of a landing which a later one has, ended before it.
    private @Nullable Cut before(Chain chain, Bytes wanted) {
        Predicate<TransactionId> isWanted =
                id -> id.name().equals(wanted) || id.bytes().equals(wanted);
        List<Predicate<Cut>> lacksIt = new ArrayList<>();
        chain.forEachEntry(chain.bytes(), _ -> true, (shard, position, entry) -> {
            if (entry instanceof LedgerRecords.Landed landed && isWanted.test(landed.id())) {
                lacksIt.add(cut -> !cut.feedOf(shard).has(position));
            }
        });
        if (lacksIt.isEmpty()) {
            chain.forEachLandedRow(landed -> {
                if (isWanted.test(landed.id())) {
                    lacksIt.add(_ -> false);
                }
            });
        }
        hasLanded |= !lacksIt.isEmpty();
        return hasLanded ? chain.lastCut(chain.bytes(), lacksIt.isEmpty() ? _ -> true : lacksIt.getFirst()) : null;
    }
}
