package io.landfall.core.collection;

import static java.util.stream.Collectors.toSet;

import io.landfall.core.model.DatedTimer;
import io.landfall.core.model.RangeDigest;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Timer;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.ProposalBatcher;
import io.landfall.core.wire.ClusterVersion;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Keeps a write from cancelling what a key's expiry would give back, unless its part has an [ExpiryWaiver] for
/// the key, or repeats the same adds.
///
/// Only a new part is judged. From then on its locks keep the key as it is, or it is overtaken.
final class ExpiryGuard {
    /// Stands for one add, whose key may be long.
    record AddDigest(int collection, long keyHash, long delta) {
        private static AddDigest of(Timer.Add add) {
            return new AddDigest(add.collection(), RangeDigest.hash(add.key().array(), 1), add.delta());
        }
    }

    /// Whether this node has heard of every drop that came before a part.
    enum DropNews {
        AWAITED,
        HEARD,
        UNAVAILABLE
    }

    private ExpiryGuard() {}

    static List<AddDigest> digests(@Nullable DatedTimer expiry) {
        return expiry == null
                ? List.of()
                : expiry.timer().adds().stream().map(AddDigest::of).toList();
    }

    /// Whether a staged writer of the key may yet give it adds, or end those that it has.
    ///
    /// Not even a waiver lets a write go behind a holder with other adds. So the latest holder speaks for all of
    /// them, whichever are lost.
    static boolean awaitsAWriter(LockRequest write, GroupContext context) {
        return write.touch.writes()
                && write.lock.firstHolder() instanceof LockRequest holder
                && holder.touch.writes()
                && (cancelsUnawares(write, context) || wouldCancel(write, addsOf(holder), context));
    }

    /// Its keys must be loaded.
    static Verdict judge(LivePart part, GroupContext context, ProposalBatcher proposals) {
        for (LockRequest write : part.lockRequests) {
            if (cancelsUnawares(write, context)) {
                return refuse(write, context, proposals);
            }
        }
        return Verdict.Plain.PASSES;
    }

    /// The refusal is final, and an add to another collection may have been dropped with it. So it waits for a catalog
    /// that is no older than the part. A joint's part is only tried again in two rounds, and so asks nothing.
    private static Verdict refuse(LockRequest write, GroupContext context, ProposalBatcher proposals) {
        LivePart part = write.part;
        if (part.isFused || write.lock.addsOnExpiry.stream().allMatch(add -> add.collection == context.group())) {
            return new Verdict.Fails(Reason.EXPIRY_PENDING, write.lock.key);
        }
        if (part.dropNews == null) {
            part.dropNews = DropNews.AWAITED;
            context.refreshCatalog(isFresh -> {
                part.dropNews = isFresh ? DropNews.HEARD : DropNews.UNAVAILABLE;
                proposals.request();
            });
            return Verdict.Plain.STAYS;
        }
        return switch (part.dropNews) {
            case AWAITED -> Verdict.Plain.STAYS;
            case HEARD -> new Verdict.Fails(Reason.EXPIRY_PENDING, write.lock.key);
            case UNAVAILABLE -> new Verdict.Fails(Reason.BUSY, write.lock.key);
        };
    }

    private static boolean cancelsUnawares(LockRequest write, GroupContext context) {
        return wouldCancel(write, write.lock.addsOnExpiry, context) && !write.part.waivesExpiryOf(write.lock.key);
    }

    private static boolean wouldCancel(LockRequest write, List<AddDigest> adds, GroupContext context) {
        if (adds.isEmpty()
                || !write.touch.writes()
                || !write.part.isNew()
                || context.clusterVersion() < ClusterVersion.EXPIRY_GUARD) {
            return false;
        }
        Set<AddDigest> owed = owed(adds, context);
        return !owed.isEmpty() && (!owed.equals(owed(addsOf(write), context)) || write.part.putsAnew(write.lock.key));
    }

    /// An add to a dropped collection will not be made, and no read shows it.
    private static Set<AddDigest> owed(List<AddDigest> adds, GroupContext context) {
        return adds.stream().filter(add -> !context.isDropped(add.collection)).collect(toSet());
    }

    private static List<AddDigest> addsOf(LockRequest write) {
        return digests(write.part.timerOf(write.lock.key));
    }
}
