package io.landfall.core.collection;

import io.landfall.core.collection.DueTimers.Due;
import io.landfall.core.model.LockedKey;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.Timer;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.wire.Bytes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// What has lately been in the way of [Lapses]: locked keys, and slow collections. It only decides which timers share a
/// transaction, and how long that may take.
final class LapseObstacles {
    private static final int LEAST_TIMEOUT_MILLIS = 2_000;
    private static final int MOST_TIMEOUT_MILLIS = 16_000;
    /// Longer than a lapse takes to meet the lock again.
    private static final long LOCK_MEMORY_MILLIS = 2L * MOST_TIMEOUT_MILLIS;

    record Place(int collection, Bytes key) {}

    /// @param collections the others that a lapse adds to
    /// @param holder a transaction that has staged the key which expires
    /// @param locked those of its counters that were lately locked
    record Needs(Set<Integer> collections, @Nullable Ticket holder, Set<Place> locked) {
        static final Needs NOTHING = new Needs(Set.of(), null, Set.of());

        private Needs withOnly(Set<Place> counters) {
            return new Needs(collections, null, counters);
        }
    }

    private final int home;
    private final TimerClock clock;
    private final Map<Place, Long> lockedAtMillis = new HashMap<>();
    private final Map<Needs, Integer> timeouts = new HashMap<>();

    LapseObstacles(int home, TimerClock clock) {
        this.home = home;
        this.clock = clock;
    }

    Needs needsOf(Due timer, KeyLock key) {
        Set<Integer> collections = new HashSet<>();
        Set<Place> locked = new HashSet<>();
        for (Timer.Add add : timer.adds()) {
            if (add.collection() != home) {
                collections.add(add.collection());
            }
            Place counter = new Place(add.collection(), add.key());
            if (lockedAtMillis.containsKey(counter)) {
                locked.add(counter);
            }
        }
        Ticket holder = key.firstHolder() instanceof LockRequest staged ? staged.part.ticket : null;
        return new Needs(collections, holder, locked);
    }

    int timeoutMillis(Needs needs) {
        return Math.max(
                timeouts.getOrDefault(needs.withOnly(Set.of()), LEAST_TIMEOUT_MILLIS),
                timeouts.getOrDefault(needs.withOnly(needs.locked), LEAST_TIMEOUT_MILLIS));
    }

    /// Says whether the lapse met a lock that was not known. Unless it did, or met an atomic one, the next with these
    /// needs may take twice as long as it did.
    boolean learn(Needs needs, long startMillis, TransactionOutcome outcome, @Nullable LockedKey lock) {
        long now = clock.nowMillis();
        if (lockedAtMillis.values().removeIf(millis -> now - millis > LOCK_MEMORY_MILLIS)) {
            timeouts.keySet().removeIf(each -> !lockedAtMillis.keySet().containsAll(each.locked));
        }
        if (lockedPlace(outcome, lock) instanceof Place place) {
            boolean isNew = lockedAtMillis.put(place, now) == null;
            if (isNew || lock != null) {
                return isNew;
            }
        }
        int nextMillis = (int) Math.min(2 * (now - startMillis), MOST_TIMEOUT_MILLIS);
        if (nextMillis > LEAST_TIMEOUT_MILLIS) {
            timeouts.put(needs.withOnly(needs.locked), nextMillis);
        } else {
            timeouts.remove(needs.withOnly(needs.locked));
        }
        return false;
    }

    private static @Nullable Place lockedPlace(TransactionOutcome outcome, @Nullable LockedKey lock) {
        for (TransactionOutcome.Share part : outcome.parts()) {
            if (part.partState() instanceof PartState.Refused refused
                    && (refused.reason() == Reason.BUSY || refused.reason() == Reason.SATURATED)) {
                return new Place(part.collection(), refused.key());
            }
        }
        return lock == null || outcome.reason() != Reason.TIMED_OUT ? null : new Place(lock.collection(), lock.key());
    }
}
