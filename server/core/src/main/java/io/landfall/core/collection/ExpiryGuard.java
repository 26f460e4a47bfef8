package io.landfall.core.collection;

import io.landfall.core.model.DatedTimer;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.wire.ClusterVersion;
import org.jspecify.annotations.Nullable;

/// Keeps a write from cancelling what a key's expiry would give back, unless its part has an [ExpiryWaiver] for
/// the key, or repeats the same adds.
///
/// Only a new part is judged. From then on its locks keep the key as it is, or it is overtaken.
final class ExpiryGuard {
    private ExpiryGuard() {}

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

    /// One of its writes for which the part must be refused, or null. Its keys must be loaded.
    static @Nullable LockRequest refusedWrite(LivePart part, GroupContext context) {
        for (LockRequest write : part.lockRequests) {
            if (cancelsUnawares(write, context)) {
                return write;
            }
        }
        return null;
    }

    private static boolean cancelsUnawares(LockRequest write, GroupContext context) {
        return wouldCancel(write, write.lock.addsOnExpiry, context) && !write.part.waivesExpiryOf(write.lock.key);
    }

    private static boolean wouldCancel(LockRequest write, long adds, GroupContext context) {
        return adds != 0
                && write.touch.writes()
                && write.part.isNew()
                && adds != addsOf(write)
                && context.clusterVersion() >= ClusterVersion.EXPIRY_GUARD;
    }

    private static long addsOf(LockRequest write) {
        return write.part.timerOf(write.lock.key) instanceof DatedTimer timer ? timer.addsDigest() : 0;
    }
}
