package io.landfall.core.collection;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.TryTurn;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.Part;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.HashChains;
import io.landfall.core.runtime.LongLeases;
import io.landfall.core.runtime.Metric;
import io.landfall.core.runtime.RowCache;
import io.landfall.core.runtime.RunningMedian;
import io.landfall.core.runtime.SeededHash;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The turns that readers hold or wait for, one for each transaction name.
final class TurnTable {
    /// However slow its function, a reader keeps its keys for no longer than a stuck part does by default.
    private static final long LONGEST_TURN_NANOS = SECONDS.toNanos(10);

    /// When its line has stood still for this long, a read is answered anyway, and takes its chance. In a line that
    /// moves it would only lose, and slow the others.
    private static final long LONGEST_WAIT_NANOS = SECONDS.toNanos(2);

    /// Nobody can verify an age, so no newcomer goes ahead of a reader that has waited for this long. Until then
    /// retries must, or the readers of a burst would make each other stale.
    private static final long LONGEST_PASSED_NANOS = SECONDS.toNanos(5);

    /// A reader that is still waiting asks again well within this.
    private static final long ABANDONED_NANOS = SECONDS.toNanos(3);

    /// For how many usual turns a reader keeps a key that another transaction waits for.
    private static final int USUAL_TURNS_AGAINST_OLDER = 2;

    private static final int USUAL_TURNS_AGAINST_YOUNGER = 4;

    /// The room lets a few passes follow each other, so their parts must wait that many times as long.
    private static final int PATIENCE_WITH_A_PASS = 3;

    private static final int OWN_LINE = 3;

    private final GroupContext context;
    private final RowCache<KeyLock> cache;
    private final KeyLock whole;
    private final long turnNanos;
    private final long patienceNanos;

    /// From the answer to a read until its part arrives.
    private final RunningMedian usualTurn;

    private final EarlierTurns earlier;
    private final AwaitedKeys awaited;
    private final LongLeases leases;
    private final long seed;
    private final HashChains<Turn> byName = new HashChains<>();

    TurnTable(GroupContext context, RowCache<KeyLock> cache, KeyLock whole) {
        this.context = context;
        this.cache = cache;
        this.whole = whole;
        seed = SeededHash.seed(context);
        earlier = new EarlierTurns(context);
        awaited = new AwaitedKeys(seed);
        leases = new LongLeases(context);
        turnNanos = context.settings().turn().toNanos();
        patienceNanos = context.settings().patience().toNanos();
        usualTurn = new RunningMedian(turnNanos / USUAL_TURNS_AGAINST_YOUNGER);
    }

    /// Whether the reader is to wait in the room instead. A key that it already has, or waits for, never says so.
    boolean turnsAway(TryTurn terms, KeyLock[] locks, long pass) {
        ToCollection.TakeTurn request = terms.turn();
        Set<KeyLock> own = null;
        for (int i = request.whole() ? -1 : 0; i < locks.length && terms.mostRivals() != TryTurn.WAITS; i++) {
            KeyLock lock = i < 0 ? whole : locks[i];
            boolean isHeld =
                    lock.turn instanceof Turn holder && holder.begun && !(request.shared() && holder.isShared(lock));
            int rivals = (isHeld ? 1 : 0) + (lock.queue == null ? 0 : lock.queue.size());
            if ((rivals > terms.mostRivals() || awaited.contains(lock.key)) && !hasOwnLine(lock, pass)) {
                own = own == null ? slotsOf(request.name()) : own;
                if (!own.contains(lock)) {
                    context.conflict(Metric.TURNED_AWAY, lock.key);
                    return true;
                }
            }
        }
        return false;
    }

    /// Whether several wait here that the room does not see. Its passes would then only wait behind them, each
    /// holding its other keys, so all had better queue here.
    private static boolean hasOwnLine(KeyLock lock, long pass) {
        return lock.waitingWrites(pass) >= OWN_LINE || (lock.queue != null && lock.queue.hasOutsiders(OWN_LINE));
    }

    void noteTerms(Turn turn, TryTurn terms, KeyLock[] locks) {
        turn.knowsOfRoom = true;
        turn.leaseNanos = Math.max(turn.leaseNanos, MILLISECONDS.toNanos(terms.leaseMillis()));
        for (int i = terms.turn().whole() ? -1 : 0; i < locks.length && terms.line() != TryTurn.Line.UNKNOWN; i++) {
            Bytes key = i < 0 ? whole.key : locks[i].key;
            if (terms.line() == TryTurn.Line.SOME) {
                awaited.add(key, context.nanoTime() + turn.leaseNanos);
            } else {
                awaited.remove(key);
            }
        }
    }

    /// Why the read may not join the lines of these slots, or null if it may. A transaction that holds a key's turn, or
    /// already stands in its line, is never refused by that key.
    @Nullable
    ToGateway refusal(ToCollection.TakeTurn request, KeyLock[] locks) {
        Set<KeyLock> own = null;
        for (int i = request.whole() ? -1 : 0; i < locks.length; i++) {
            KeyLock lock = i < 0 ? whole : locks[i];
            long waitMillis =
                    lock.queue == null ? 0 : NANOSECONDS.toMillis(lock.queue.expectedWaitNanos(sinceMicros(request)));
            if (waitMillis > request.patienceMillis()) {
                own = own == null ? slotsOf(request.name()) : own;
                if (!own.contains(lock)) {
                    requireNonNull(lock.queue).hasOverflowed = true;
                    context.conflict(Metric.KEY_SATURATED, lock.key);
                    return new ToGateway.Saturated(lock.key, waitMillis);
                }
            }
        }
        return null;
    }

    private long sinceMicros(ToCollection.TakeTurn request) {
        return earlier.sinceMicros(request.name(), request.sinceMicros());
    }

    private @Nullable Turn find(Bytes name) {
        Turn turn = byName.isEmpty() ? null : byName.first(SeededHash.of(name, seed));
        while (turn != null && !turn.name.equals(name)) {
            turn = byName.next(turn);
        }
        return turn;
    }

    private Set<KeyLock> slotsOf(Bytes name) {
        Turn turn = find(name);
        return turn == null ? Set.of() : new HashSet<>(Arrays.asList(turn.locks));
    }

    /// Refuses a waiting reader as soon as it is clear that it will not be served in time after all: retries have
    /// gone ahead of it, or its line has slowed down. Only a line that is long by its own pace refuses anybody.
    /// One that has merely stood still may drain at once, and one that holds only a burst drains by itself.
    boolean refuseIfLate(Turn turn) {
        for (int i = 0; i < turn.inLineFor.size() && !turn.begun && !turn.hasPass(); i++) {
            KeyLock lock = turn.inLineFor.get(i);
            ReaderQueue queue = requireNonNull(lock.queue);
            long slowNanos = restOfSlowTurn(lock, turn);
            if (!(queue.hasOverflowed || slowNanos > 0) || 2 * (slowNanos + queue.lengthNanos()) < turn.patienceNanos) {
                continue;
            }
            long leftNanos = slowNanos + queue.expectedWaitNanos(turn);
            long lateNanos = context.nanoTime() + leftNanos - turn.dueNanos;
            if (leftNanos > 0 && lateNanos > 0) {
                context.conflict(Metric.KEY_SATURATED, lock.key);
                var refusal =
                        new ToGateway.Saturated(lock.key, NANOSECONDS.toMillis(turn.patienceNanos + lateNanos) + 1);
                while (turn.takeWaitingRead() instanceof Turn.Read read) {
                    read.refuse(refusal);
                }
                end(turn.name);
                return true;
            }
        }
        return false;
    }

    /// What a slow reader must wait for another. A line's pace misses that, and slow readers would pile up until each
    /// got its turn just before its deadline. The first slow one only waits it out, and so do fast ones, since they
    /// add little to the line.
    private long restOfSlowTurn(KeyLock lock, Turn waiter) {
        Turn holder = lock.turn;
        if (holder == null || !holder.begun || waiter.neededNanos <= turnNanos || waiter.isOlderThan(holder)) {
            return 0;
        }
        long heldNanos = context.nanoTime() - holder.firstBeganNanos;
        boolean piledUp = heldNanos >= turnNanos && requireNonNull(lock.queue).hasSlowReaderAhead(waiter, turnNanos);
        return piledUp ? Math.max(0, holder.neededNanos - turnNanos - heldNanos) : 0;
    }

    /// Adds a read, whose slots are loaded, to its transaction's turn. Null if its client has no room for that.
    @Nullable
    Turn join(ToCollection.TakeTurn request, boolean hasPass, long askedNanos, Turn.Read read) {
        Turn turn = find(request.name());
        if (hasPass && turn != null && !turn.hasPass()) {
            end(turn.name); // It is left from an earlier run, and has that run's age.
            turn = null;
        }
        for (KeyLock lock : read.locks) {
            read.chargedBytes += Part.KEY_BYTES + lock.key.array().length;
        }
        if (!context.memory().tryCharge(turn == null ? read.from.client() : turn.client, read.chargedBytes)) {
            return null;
        }
        if (turn == null) {
            turn = newTurn(request, hasPass, read.locks, read.from);
            byName.add(turn, SeededHash.of(turn.name, seed));
        }
        turn.addLocks(read.locks);
        for (KeyLock lock : read.locks) {
            cache.pinAgain(lock);
            turn.setShared(lock, request.shared());
            enterLine(turn, lock);
        }
        if (request.whole() && !turn.whole) {
            turn.whole = true;
            turn.addLocks(whole);
            enterLine(turn, whole);
        }
        boolean isOnlyRead = !turn.hasWaitingReads();
        turn.lastAskedNanos = isOnlyRead ? askedNanos : Math.max(turn.lastAskedNanos, askedNanos);
        turn.tentative = request.read().tentative() && !turn.whole && (isOnlyRead || turn.tentative);
        turn.add(read);
        return turn;
    }

    private Turn newTurn(ToCollection.TakeTurn request, boolean hasPass, KeyLock[] locks, ReplyAddress from) {
        long sinceMicros = sinceMicros(request);
        long ageNanos = MILLISECONDS.toNanos(context.wallMillis() - sinceMicros / 1000);
        if (hasPass) {
            // Its keys may be kept for long, so writers and other passes must become older than it in time.
            sinceMicros =
                    Math.max(sinceMicros, 1000 * context.wallMillis() - NANOSECONDS.toMicros(LONGEST_PASSED_NANOS));
        }
        for (KeyLock lock : locks) {
            if (lock.queue != null) {
                sinceMicros = lock.queue.behindAllThatCameBy(context.nanoTime() - LONGEST_PASSED_NANOS, sinceMicros);
            }
        }
        Turn turn =
                new Turn(request.name(), from.client(), sinceMicros, ageNanos, context.nanoTime() + LONGEST_WAIT_NANOS);
        turn.neededNanos = earlier.neededNanos(request.name());
        turn.patienceNanos = MILLISECONDS.toNanos(request.patienceMillis());
        turn.dueNanos = context.nanoTime() + turn.patienceNanos;
        return turn;
    }

    private static void enterLine(Turn turn, KeyLock lock) {
        lock.queue = lock.queue == null ? new ReaderQueue() : lock.queue;
        if (lock.queue.add(turn)) {
            turn.inLineFor.add(lock);
        }
    }

    /// @param served whether its turn has come, so that it tells how fast the lines move
    private void leaveLines(Turn turn, boolean served) {
        for (KeyLock lock : turn.inLineFor) {
            ReaderQueue queue = requireNonNull(lock.queue);
            if (served) {
                queue.serve(turn, context.nanoTime());
            } else {
                queue.remove(turn);
            }
            lock.queue = queue.isEmpty() ? null : queue;
        }
        turn.inLineFor.clear();
    }

    /// A turn that nobody waits for leaves its lines. Its reader may have asked again through another gateway.
    void cancelled(Bytes name, ReplyAddress from) {
        Turn turn = find(name);
        if (turn != null && turn.cancel(from) && !turn.begun) {
            end(name);
        }
    }

    void askedAgain(Bytes name) {
        Turn turn = find(name);
        if (turn != null) {
            turn.lastAskedNanos = context.nanoTime();
        }
    }

    void shrink() {
        byName.shrink();
    }

    void releaseMemory() {
        byName.forEach(this::releaseMemory);
    }

    private void releaseMemory(Turn turn) {
        for (Turn.Read read = turn.firstRead; read != null; read = read.next) {
            context.memory().release(turn.client, read.chargedBytes);
        }
        turn.firstRead = null;
    }

    /// Gives the turn all its slots, or returns one that it must wait for. Readers come oldest first in each pass.
    ///
    /// A reader that is behind others in any line takes none of its keys, and keeps nobody from them. So a long
    /// line for one key does not spread to the keys that are read with it.
    @Nullable
    KeyLock take(Turn turn, long pass, long nowNanos) {
        KeyLock busy = null;
        boolean isNext = true;
        for (KeyLock lock : turn.locks) {
            if (!turn.begun) {
                turn.lastChanceNanos += Math.max(0, lock.lineMovedNanos + LONGEST_WAIT_NANOS - turn.lastChanceNanos);
            }
            boolean behindOlder = lock.awaitedInPass == pass && !turn.equals(lock.turn) && !isInBatch(turn, lock);
            isNext &= !behindOlder;
            busy = behindOlder || isKeptFrom(turn, lock, nowNanos) ? lock : busy;
        }
        for (KeyLock lock : turn.locks) {
            if (busy == null) {
                give(turn, lock, pass, nowNanos);
            } else if (!turn.begun) {
                lock.leaveTurn(turn);
            }
            lock.awaitedInPass = isNext && busy != null ? pass : lock.awaitedInPass;
        }
        return busy;
    }

    /// All the readers that only check a key, and that were in its line when one of them got it, go together. Writers
    /// then stop once for them all.
    private static boolean isInBatch(Turn turn, KeyLock lock) {
        return turn.sharesTurnOf(lock) && turn.firstPass <= lock.turnPass;
    }

    private void give(Turn turn, KeyLock lock, long pass, long nowNanos) {
        Turn holder = lock.turn;
        if (turn.equals(holder)) {
            return;
        }
        if (turn.sharesTurnOf(lock)) {
            lock.shareTurn(turn);
            return;
        }
        if (holder == null || holder.begun) {
            lock.turnPass = pass;
            lock.lineMovedNanos = nowNanos;
        }
        if (holder != null && holder.begun) {
            context.conflict(Metric.TURN_TAKEN, lock.key);
            noteWaste(holder); // The next may begin before this one is found to have run out.
        }
        lock.giveTurn(turn);
    }

    /// Whether another transaction's turn keeps the waiter from the key.
    boolean isKeptFrom(LockWaiter waiter, KeyLock lock, long nowNanos) {
        Turn holder = lock.turn;
        if (holder == null
                || holder.name.equals(waiter.name)
                || (waiter instanceof Turn turn && turn.sharesTurnOf(lock))) {
            return false;
        }
        if (holder.begun) {
            return nowNanos - holder.beganNanos < keptNanos(holder, waiter);
        }
        boolean holderGoesFirst = goesFirst(holder);
        return waiter instanceof Turn turn && holderGoesFirst != goesFirst(turn)
                ? holderGoesFirst
                : holder.isOlderThan(waiter);
    }

    /// A reader with a pass has waited already, and has other keys. So it goes ahead of those that queue here,
    /// whatever age they claim, though not twice in a row.
    boolean goesFirst(Turn turn) {
        if (!turn.hasPass()) {
            return false;
        }
        for (KeyLock lock : turn.locks) {
            if (lock.queue != null && lock.queue.lastHadPass) {
                return false;
            }
        }
        return true;
    }

    /// A reader that takes far longer than usual is most likely waiting in some other key's line. If it kept its keys
    /// meanwhile, each would grow a line too, whose readers would hold yet more keys. One whose function is merely
    /// slow gets through on a retry, because it may then keep younger ones waiting for as long as it has lived.
    /// In a late attempt it may keep them waiting for twice as long as it took last time.
    ///
    /// An older reader waits less, since the two may be waiting for each other. It does wait, or each retry would
    /// make the reader that it displaced retry too.
    private long keptNanos(Turn holder, LockWaiter waiter) {
        if (holder.hasPass()) {
            return holder.leaseNanos;
        }
        if (waiter.isOlderThan(holder)) {
            return USUAL_TURNS_AGAINST_OLDER * usualTurn.nanos();
        }
        long usualNanos = Math.max(USUAL_TURNS_AGAINST_YOUNGER * usualTurn.nanos(), patienceNanos);
        return Math.max(usualNanos, Math.max(holder.ageNanos, earnedNanos(holder)));
    }

    private static long earnedNanos(Turn turn) {
        return Math.min(2 * turn.neededNanos, LONGEST_TURN_NANOS);
    }

    /// As after a stalled disk. Rivals should not then give way to a reader that has gone.
    boolean isAbandoned(Turn turn) {
        return context.nanoTime() - turn.lastAskedNanos >= ABANDONED_NANOS;
    }

    boolean hasWaitedEnough(Turn turn) {
        return context.nanoTime() - turn.lastChanceNanos >= 0;
    }

    /// Answers its reads, and starts its clock.
    void begin(Turn turn) {
        leaveLines(turn, true);
        turn.waiting = false;
        long now = context.nanoTime();
        turn.leaseNanos = leases.grant(turn.client, turn.leaseNanos);
        long extraNanos = Math.max(0, Math.max(turn.leaseNanos, earnedNanos(turn)) - turnNanos);
        if (!turn.begun) {
            turn.begun = true;
            turn.firstBeganNanos = now;
            turn.lastChanceNanos += extraNanos;
        }
        turn.beganNanos = now;
        turn.expiresNanos = now + Math.min(turnNanos + extraNanos, turn.lastChanceNanos + turnNanos - now);
        while (turn.takeWaitingRead() instanceof Turn.Read read) {
            read.answer(turn);
        }
    }

    void end(Bytes name) {
        Turn turn = find(name);
        if (turn != null) {
            if (turn.begun) {
                earlier.ranOut(turn);
                noteWaste(turn);
            }
            release(turn);
        }
    }

    private void noteWaste(Turn turn) {
        if (turn.hasPass()) {
            leases.wasted(turn.client, turn.firstBeganNanos);
        }
    }

    /// The transaction will submit nothing on what it has read.
    void giveUp(Bytes name) {
        end(name);
        earlier.forget(name);
    }

    void committing(Bytes name) {
        earlier.forget(name);
    }

    /// The transaction's part has arrived, and holds or claims its keys from now on.
    void endFor(LivePart part) {
        Turn turn = find(part.name);
        if (turn != null) {
            if (turn.begun) {
                earlier.used(turn, part);
                part.patienceNanos *= turn.hasPass() ? PATIENCE_WITH_A_PASS : 1;
                usualTurn.record(context.nanoTime() - turn.beganNanos);
            }
            release(turn);
        } else {
            earlier.cameLate(part);
        }
    }

    /// Ends the turns that have run out, and says whether any remain.
    boolean expire() {
        long now = context.nanoTime();
        boolean hasAwaited = awaited.expire(now);
        leases.expire();
        if (byName.isEmpty()) {
            return hasAwaited;
        }
        List<Turn> expired = new ArrayList<>();
        for (Turn turn : byName) {
            if (now - (turn.waiting ? turn.lastChanceNanos + turnNanos : turn.expiresNanos) >= 0) {
                expired.add(turn);
            }
        }
        for (Turn turn : expired) {
            end(turn.name);
            context.mark(Metric.TURN_EXPIRED);
        }
        byName.shrink();
        return hasAwaited || !byName.isEmpty();
    }

    private void release(Turn turn) {
        byName.remove(turn);
        leaveLines(turn, false);
        begin(turn);
        releaseMemory(turn);
        for (KeyLock lock : turn.locks) {
            lock.leaveTurn(turn);
            if (!lock.equals(whole)) {
                cache.unpin(lock);
            }
        }
    }
}
