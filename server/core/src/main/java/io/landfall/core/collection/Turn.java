package io.landfall.core.collection;

import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToGateway;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// A reader's place in line for keys that it is about to write. It lives only in the leader's memory, and gives
/// fairness, never safety: a loser would otherwise read again and lose again to newcomers.
final class Turn extends LockWaiter {
    /// One request of its reader. They are linked in the order in which they came.
    abstract static class Read {
        final ReplyAddress from;
        final KeyLock[] locks;

        /// A turn keeps its slots after its reads are answered, so it is charged for them until it ends.
        long chargedBytes;

        boolean isCancelled;

        @Nullable
        Read next;

        Read(ReplyAddress from, KeyLock[] locks) {
            this.from = from;
            this.locks = locks;
        }

        abstract void answer(Turn turn);

        abstract void refuse(ToGateway refusal);
    }

    private static final KeyLock[] NO_LOCKS = {};

    /// The slots that it has pinned and may hold, which grow if the transaction reads again. Never changed in place.
    KeyLock[] locks = NO_LOCKS;

    @Nullable
    Read firstRead;

    private @Nullable Read lastRead;

    /// The first of the reads that are waiting for it.
    private @Nullable Read firstWaiting;

    /// The slots in whose [ReaderQueue]s it stands.
    final List<KeyLock> inLineFor = new ArrayList<>(1);

    /// However often the transaction reads, its turn ends by then. It is fixed once the turn has begun.
    long lastChanceNanos;

    /// The client that began it, who is charged for it.
    final int client;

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

    /// How long its pass from the waiting room lets it keep its keys, whoever waits. 0 if it has none.
    long leaseNanos;

    boolean knowsOfRoom;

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

    @Override
    int keys() {
        return locks.length;
    }

    void addLocks(KeyLock... more) {
        if (locks.length == 0) {
            locks = more;
        } else {
            locks = Arrays.copyOf(locks, locks.length + more.length);
            System.arraycopy(more, 0, locks, locks.length - more.length, more.length);
        }
    }

    void add(Read read) {
        if (lastRead == null) {
            firstRead = read;
        } else {
            lastRead.next = read;
        }
        lastRead = read;
        firstWaiting = firstWaiting == null ? read : firstWaiting;
    }

    boolean hasWaitingReads() {
        return firstWaiting != null;
    }

    /// The caller must answer or refuse it.
    @Nullable
    Read takeWaitingRead() {
        Read read = firstWaiting;
        firstWaiting = read == null ? null : read.next;
        return read;
    }

    /// Says whether that was the last of its waiting reads that anybody wanted.
    boolean cancel(ReplyAddress from) {
        boolean found = false;
        boolean isWanted = false;
        for (Read read = firstWaiting; read != null; read = read.next) {
            if (!found && !read.isCancelled && read.from.equals(from)) {
                read.isCancelled = true;
                found = true;
            }
            isWanted |= !read.isCancelled;
        }
        return found && !isWanted;
    }

    boolean hasPass() {
        return leaseNanos > 0;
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
