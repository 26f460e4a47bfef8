package io.landfall.core.collection;

import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToGateway;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// A reader's place in line for keys that it is about to write. It lives only in the leader's memory, and gives
/// fairness, never safety: a loser would otherwise read again and lose again to newcomers.
final class Turn extends LockWaiter {
    interface Read {
        void answer(Turn turn);

        void refuse(ToGateway refusal);
    }

    /// The slots that it has pinned and may hold, which grow if the transaction reads again.
    final List<KeyLock> locks = new ArrayList<>(2);
    /// The reads that are waiting for it.
    final List<Read> reads = new ArrayList<>(1);

    /// Whose reads those are, without the ones that have been cancelled.
    final List<ReplyAddress> askers = new ArrayList<>(1);

    /// The slots in whose [ReaderQueue]s it stands.
    final List<KeyLock> inLineFor = new ArrayList<>(1);

    /// However often the transaction reads, its turn ends by then. It is fixed once the turn has begun.
    long lastChanceNanos;

    /// A turn keeps its slots after its reads are answered, so it is charged for them to the client that began it.
    final int client;

    /// One for each of its reads.
    final List<Long> charges = new ArrayList<>(1);

    boolean begun;
    boolean whole;

    /// The slots that its transaction only checks, or null if there are none.
    private @Nullable Set<KeyLock> shared;

    /// Whether all the reads that wait for it may be shown a value that has not committed.
    boolean tentative;

    /// How old its transaction was when it first asked here.
    final long ageNanos;

    /// In a late attempt, how long its function took last time. Otherwise 0. See [EarlierTurns].
    long neededNanos;

    /// When its reader wants to have been answered.
    long dueNanos;

    long patienceNanos;

    /// When its reads were first answered, and when last.
    long firstBeganNanos;

    long beganNanos;

    long lastAskedNanos;
    long expiresNanos;

    Turn(Bytes name, int client, long sinceMicros, long ageNanos, long lastChanceNanos) {
        super(name, sinceMicros);
        this.client = client;
        this.ageNanos = ageNanos;
        this.lastChanceNanos = lastChanceNanos;
    }

    /// Whether its function has already run twice in vain.
    boolean isLate() {
        return neededNanos > 0;
    }

    void setShared(KeyLock lock, boolean isShared) {
        if (isShared) {
            shared = shared == null ? new HashSet<>() : shared;
            shared.add(lock);
        } else if (shared != null) {
            shared.remove(lock);
        }
    }

    boolean isShared(KeyLock lock) {
        return shared != null && shared.contains(lock);
    }

    /// Whether it and the slot's present turn both only check it.
    boolean sharesTurnOf(KeyLock lock) {
        return isShared(lock) && lock.turn != null && lock.turn.isShared(lock);
    }
}
