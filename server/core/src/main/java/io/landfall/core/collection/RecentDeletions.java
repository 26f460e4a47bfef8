package io.landfall.core.collection;

import io.landfall.core.wire.Bytes;
import java.util.Arrays;

/// Bounds how long ago a key was last deleted, which its row cannot tell since it is gone.
///
/// Keys share places by their hash, and a leader knows nothing of earlier terms. Both only make a bound later.
final class RecentDeletions {
    private static final int PLACE_BITS = 8;

    private final long firstRevision;

    /// Empty until the first deletion, since a node may lead thousands of collections.
    private long[] revisions = {};

    private long lastRevision;

    /// @param firstRevision the collection's revision at the start of the term
    RecentDeletions(long firstRevision) {
        this.firstRevision = firstRevision;
        lastRevision = firstRevision;
    }

    void add(Bytes key, long revision) {
        if (revisions.length == 0) {
            revisions = new long[1 << PLACE_BITS];
            Arrays.fill(revisions, firstRevision);
        }
        revisions[place(key)] = revision;
        lastRevision = revision;
    }

    /// A revision after which none of the keys that the part wants absent has been deleted, or 0 if it has none.
    long absentSince(LivePart part) {
        long since = 0;
        for (LockRequest lockRequest : part.lockRequests) {
            if (lockRequest.touch.revision() == 0 && !lockRequest.lock.key.isEmpty()) {
                since = Math.max(since, revisions.length == 0 ? firstRevision : revisions[place(lockRequest.lock.key)]);
            } else if (lockRequest.touch.checks() && lockRequest.lock instanceof RangeLock) {
                since = lastRevision;
            }
        }
        return since;
    }

    private static int place(Bytes key) {
        return (key.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - PLACE_BITS);
    }
}
