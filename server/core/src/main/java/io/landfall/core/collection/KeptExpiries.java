package io.landfall.core.collection;

import static io.landfall.core.runtime.GroupRows.Table.KEYS;

import io.landfall.core.model.Action;
import io.landfall.core.model.DatedTimer;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.LapseNames;
import io.landfall.core.model.Reason;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.ProposalBatcher;
import io.landfall.core.runtime.RowCache;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.ClusterVersion;
import java.util.Arrays;
import java.util.List;

/// Keeps a lapse's add from ending its counter's own expiry.
///
/// A timer counts only while its revision is its key's, and the lapse does not know the counter's. So before such a
/// part is staged, it is made to check the counter's revision and to put the timer's row again, with the same deadline.
/// The check locks out every other write, so it cannot bring back a timer that has been cancelled or has lapsed.
/// What is logged is an ordinary part, which replicas, streams and backups need no rule for.
final class KeptExpiries {
    /// It bounds what a part can grow by. It is more than one timer adds to, so [Lapses] can always split to fit.
    private static final int MOST_PER_PART = 64;

    private final GroupContext context;
    private final ProposalBatcher proposals;
    private final RowCache<KeyLock> cache;
    private final PartTable parts;

    KeptExpiries(GroupContext context, ProposalBatcher proposals, RowCache<KeyLock> cache, PartTable parts) {
        this.context = context;
        this.proposals = proposals;
        this.cache = cache;
        this.parts = parts;
    }

    /// Call when nothing else keeps the part from being staged. If it says so, the part has been refused, or must be
    /// considered again in a later round, which it asks for.
    boolean holdBack(LivePart part) {
        if (!part.header.isAtomic() || !part.isNew() || part.rangeDeletes != null) {
            return false;
        }
        if (part.awaitsTimers || !part.isLoaded()) {
            return true;
        }
        List<LockRequest> adds = Arrays.stream(part.lockRequests)
                .filter(KeptExpiries::wouldEndAnExpiry)
                .toList();
        if (adds.isEmpty()
                || context.clusterVersion() < ClusterVersion.KEPT_EXPIRIES
                || LapseNames.homeOf(part.name).isEmpty()) {
            return false;
        }
        if (adds.size() + part.timersSet() > MOST_PER_PART) {
            parts.bar(part, Reason.STALE, adds.getFirst().lock.key, false);
        } else if (adds.stream().allMatch(add -> add.lock.state.expiry() != null)) {
            keep(part, adds, adds.stream().map(add -> add.lock.state).toList());
        } else {
            keepFromRows(part, adds);
        }
        return true;
    }

    private static boolean wouldEndAnExpiry(LockRequest request) {
        return request.touch.action() instanceof Action.Add
                && !request.touch.checks()
                && (request.lock.state.expiry() != null || !request.lock.addsOnExpiry.isEmpty());
    }

    /// A leader keeps no long timer in memory.
    private void keepFromRows(LivePart part, List<LockRequest> adds) {
        List<Bytes> keys = adds.stream().map(add -> add.lock.key).toList();
        part.awaitsTimers = true;
        proposals.readRows(
                rows -> keys.stream()
                        .map(key -> KeyRows.state(key, rows.get(KEYS, key.array())))
                        .toList(),
                states -> {
                    part.awaitsTimers = false;
                    if (part.isNew()) {
                        keep(part, adds, states);
                    }
                });
    }

    /// A counter that has been written since its state was read is left for the part's next round.
    private void keep(LivePart part, List<LockRequest> adds, List<KeyState> states) {
        for (int i = 0; i < adds.size(); i++) {
            if (states.get(i).revision() == adds.get(i).lock.state.revision()
                    && states.get(i).expiry() instanceof DatedTimer timer) {
                part.keepExpiry(adds.get(i), timer, cache);
            }
        }
        cache.whenLoaded(part.locks(), proposals::request);
    }
}
