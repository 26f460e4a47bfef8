package io.landfall.core.collection;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.group.Host;
import io.landfall.core.group.Mark;
import io.landfall.core.group.RowCache;
import io.landfall.core.group.RunningMedian;
import io.landfall.core.message.Address;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.Part;
import io.landfall.core.wire.Bytes;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The turns that readers hold or wait for, one for each transaction name.
final class Turns {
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

    private final Host host;
    private final RowCache<Slot> cache;
    private final Slot whole;
    private final long turnNanos;
    private final long patienceNanos;

    /// From the answer to a read until its part arrives.
    private final RunningMedian usualTurn;

    private final EarlierTurns earlier;
    private Map<Bytes, Turn> byName = new LinkedHashMap<>();

    Turns(Host host, RowCache<Slot> cache, Slot whole) {
        this.host = host;
        this.cache = cache;
        this.whole = whole;
        earlier = new EarlierTurns(host);
        turnNanos = host.settings().turn().toNanos();
        patienceNanos = host.settings().patience().toNanos();
        usualTurn = new RunningMedian(turnNanos / USUAL_TURNS_AGAINST_YOUNGER);
    }

    /// Why the read may not join the lines of these slots, or null if it may. A transaction that holds a key's turn, or
    /// already stands in its line, is never refused by that key.
    @Nullable
    ToGateway refusal(ToCollection.TakeTurn request, List<Slot> slots) {
        long sinceMicros = earlier.sinceMicros(request.name(), request.sinceMicros());
        Set<Slot> own = null;
        for (int i = request.whole() ? -1 : 0; i < slots.size(); i++) {
            Slot slot = i < 0 ? whole : slots.get(i);
            long waitMillis = slot.line == null ? 0 : NANOSECONDS.toMillis(slot.line.expectedWaitNanos(sinceMicros));
            if (waitMillis > request.patienceMillis()) {
                own = own == null ? slotsOf(request.name()) : own;
                if (!own.contains(slot)) {
                    requireNonNull(slot.line).hasOverflowed = true;
                    host.conflict(Mark.KEY_SATURATED, slot.key);
                    return new ToGateway.Saturated(slot.key, waitMillis);
                }
            }
        }
        return null;
    }

    private Set<Slot> slotsOf(Bytes name) {
        Turn turn = byName.get(name);
        return turn == null ? Set.of() : new HashSet<>(turn.slots);
    }

    /// Refuses a waiting reader as soon as it is clear that it will not be served in time after all: retries have
    /// gone ahead of it, or its line has slowed down. Only a line that is long by its own pace refuses anybody.
    /// One that has merely stood still may drain at once, and one that holds only a burst drains by itself.
    boolean refuseIfLate(Turn turn) {
        for (int i = 0; i < turn.inLineFor.size() && !turn.begun; i++) {
            Slot slot = turn.inLineFor.get(i);
            Line line = requireNonNull(slot.line);
            long slowNanos = restOfSlowTurn(slot, turn);
            if (!(line.hasOverflowed || slowNanos > 0) || 2 * (slowNanos + line.lengthNanos()) < turn.patienceNanos) {
                continue;
            }
            long leftNanos = slowNanos + line.expectedWaitNanos(turn);
            long lateNanos = host.nanoTime() + leftNanos - turn.dueNanos;
            if (leftNanos > 0 && lateNanos > 0) {
                host.conflict(Mark.KEY_SATURATED, slot.key);
                var refusal =
                        new ToGateway.Saturated(slot.key, NANOSECONDS.toMillis(turn.patienceNanos + lateNanos) + 1);
                turn.reads.forEach(read -> read.refuse(refusal));
                turn.reads.clear();
                end(turn.name);
                return true;
            }
        }
        return false;
    }

    /// What a slow reader must wait for another. A line's pace misses that, and slow readers would pile up until each
    /// got its turn just before its deadline. The first slow one only waits it out, and so do fast ones, since they
    /// add little to the line.
    private long restOfSlowTurn(Slot slot, Turn waiter) {
        Turn holder = slot.turn;
        if (holder == null || !holder.begun || waiter.neededNanos <= turnNanos || waiter.isOlderThan(holder)) {
            return 0;
        }
        long heldNanos = host.nanoTime() - holder.firstBeganNanos;
        boolean piledUp = heldNanos >= turnNanos && requireNonNull(slot.line).hasSlowReaderAhead(waiter, turnNanos);
        return piledUp ? Math.max(0, holder.neededNanos - turnNanos - heldNanos) : 0;
    }

    /// Adds a read, whose slots are loaded, to its transaction's turn. Null if its client has no room for that.
    @Nullable
    Turn join(ToCollection.TakeTurn request, List<Slot> slots, Address from, long askedNanos, Turn.Read read) {
        Turn turn = byName.computeIfAbsent(request.name(), _ -> newTurn(request, slots, from));
        if (!tryChargeFor(turn, request.read().keys())) {
            if (turn.reads.isEmpty() && !turn.begun) {
                byName.remove(turn.name);
            }
            return null;
        }
        for (Bytes key : request.read().keys()) {
            Slot slot = cache.pin(key);
            turn.setShared(slot, request.shared());
            enterLine(turn, slot);
        }
        if (request.whole() && !turn.whole) {
            turn.whole = true;
            enterLine(turn, whole);
        }
        turn.lastAskedNanos = turn.reads.isEmpty() ? askedNanos : Math.max(turn.lastAskedNanos, askedNanos);
        turn.tentative = request.read().tentative() && !turn.whole && (turn.reads.isEmpty() || turn.tentative);
        turn.reads.add(read);
        turn.askers.add(from);
        return turn;
    }

    private Turn newTurn(ToCollection.TakeTurn request, List<Slot> slots, Address from) {
        long sinceMicros = earlier.sinceMicros(request.name(), request.sinceMicros());
        long ageNanos = MILLISECONDS.toNanos(host.wallMillis() - sinceMicros / 1000);
        for (Slot slot : slots) {
            if (slot.line != null) {
                sinceMicros = slot.line.behindAllThatCameBy(host.nanoTime() - LONGEST_PASSED_NANOS, sinceMicros);
            }
        }
        Turn turn =
                new Turn(request.name(), from.client(), sinceMicros, ageNanos, host.nanoTime() + LONGEST_WAIT_NANOS);
        turn.neededNanos = earlier.neededNanos(request.name());
        turn.patienceNanos = MILLISECONDS.toNanos(request.patienceMillis());
        turn.dueNanos = host.nanoTime() + turn.patienceNanos;
        return turn;
    }

    private boolean tryChargeFor(Turn turn, List<Bytes> keys) {
        long bytes = 0;
        for (Bytes key : keys) {
            bytes += Part.KEY_BYTES + key.array().length;
        }
        return host.memory().tryCharge(turn.client, bytes) && turn.charges.add(bytes);
    }

    private static void enterLine(Turn turn, Slot slot) {
        turn.slots.add(slot);
        slot.line = slot.line == null ? new Line() : slot.line;
        if (slot.line.add(turn)) {
            turn.inLineFor.add(slot);
        }
    }

    /// @param served whether its turn has come, so that it tells how fast the lines move
    private void leaveLines(Turn turn, boolean served) {
        for (Slot slot : turn.inLineFor) {
            Line line = requireNonNull(slot.line);
            if (served) {
                line.serve(turn, host.nanoTime());
            } else {
                line.remove(turn);
            }
            slot.line = line.isEmpty() ? null : line;
        }
        turn.inLineFor.clear();
    }

    /// A turn that nobody waits for leaves its lines. Its reader may have asked again through another gateway.
    void cancelled(Bytes name, Address from) {
        Turn turn = byName.get(name);
        if (turn != null && turn.askers.remove(from) && turn.askers.isEmpty() && !turn.begun) {
            end(name);
        }
    }

    void askedAgain(Bytes name) {
        Turn turn = byName.get(name);
        if (turn != null) {
            turn.lastAskedNanos = host.nanoTime();
        }
    }

    void shrink() {
        if (byName.isEmpty()) {
            byName = new LinkedHashMap<>();
        }
    }

    void releaseMemory() {
        byName.values().forEach(this::releaseMemory);
    }

    private void releaseMemory(Turn turn) {
        for (long bytes : turn.charges) {
            host.memory().release(turn.client, bytes);
        }
        turn.charges.clear();
    }

    /// Gives the turn all its slots, or returns one that it must wait for. Readers come oldest first in each pass.
    ///
    /// A reader that is behind others in any line takes none of its keys, and keeps nobody from them. So a long
    /// line for one key does not spread to the keys that are read with it.
    @Nullable
    Slot take(Turn turn, long pass, long nowNanos) {
        Slot busy = null;
        boolean isNext = true;
        for (Slot slot : turn.slots) {
            if (!turn.begun) {
                turn.lastChanceNanos += Math.max(0, slot.lineMovedNanos + LONGEST_WAIT_NANOS - turn.lastChanceNanos);
            }
            boolean behindOlder = slot.awaitedInPass == pass && !turn.equals(slot.turn) && !isInBatch(turn, slot);
            isNext &= !behindOlder;
            busy = behindOlder || isKeptFrom(turn, slot, nowNanos) ? slot : busy;
        }
        for (Slot slot : turn.slots) {
            if (busy == null) {
                give(turn, slot, pass, nowNanos);
            } else if (!turn.begun) {
                slot.leaveTurn(turn);
            }
            slot.awaitedInPass = isNext && busy != null ? pass : slot.awaitedInPass;
        }
        return busy;
    }

    /// All the readers that only check a key, and that were in its line when one of them got it, go together. Writers
    /// then stop once for them all.
    private static boolean isInBatch(Turn turn, Slot slot) {
        return turn.sharesTurnOf(slot) && turn.firstPass <= slot.turnPass;
    }

    private void give(Turn turn, Slot slot, long pass, long nowNanos) {
        Turn holder = slot.turn;
        if (turn.equals(holder)) {
            return;
        }
        if (turn.sharesTurnOf(slot)) {
            slot.shareTurn(turn);
            return;
        }
        if (holder == null || holder.begun) {
            slot.turnPass = pass;
            slot.lineMovedNanos = nowNanos;
        }
        if (holder != null && holder.begun) {
            host.conflict(Mark.TURN_TAKEN, slot.key);
        }
        slot.giveTurn(turn);
    }

    /// Whether another transaction's turn keeps the waiter from the key.
    boolean isKeptFrom(Waiter waiter, Slot slot, long nowNanos) {
        Turn holder = slot.turn;
        if (holder == null
                || holder.name.equals(waiter.name)
                || (waiter instanceof Turn turn && turn.sharesTurnOf(slot))) {
            return false;
        }
        return holder.begun ? nowNanos - holder.beganNanos < keptNanos(holder, waiter) : holder.isOlderThan(waiter);
    }

    /// A reader that takes far longer than usual is most likely waiting in some other key's line. If it kept its keys
    /// meanwhile, each would grow a line too, whose readers would hold yet more keys. One whose function is merely
    /// slow gets through on a retry, because it may then keep younger ones waiting for as long as it has lived.
    /// In a late attempt it may keep them waiting for twice as long as it took last time.
    ///
    /// An older reader waits less, since the two may be waiting for each other. It does wait, or each retry would
    /// make the reader that it displaced retry too.
    private long keptNanos(Turn holder, Waiter waiter) {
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
        return host.nanoTime() - turn.lastAskedNanos >= ABANDONED_NANOS;
    }

    boolean hasWaitedEnough(Turn turn) {
        return host.nanoTime() - turn.lastChanceNanos >= 0;
    }

    /// Answers its reads, and starts its clock.
    void begin(Turn turn) {
        leaveLines(turn, true);
        turn.askers.clear();
        turn.waiting = false;
        long now = host.nanoTime();
        long extraNanos = Math.max(0, earnedNanos(turn) - turnNanos);
        if (!turn.begun) {
            turn.begun = true;
            turn.firstBeganNanos = now;
            turn.lastChanceNanos += extraNanos;
        }
        turn.beganNanos = now;
        turn.expiresNanos = now + Math.min(turnNanos + extraNanos, turn.lastChanceNanos + turnNanos - now);
        turn.reads.forEach(read -> read.answer(turn));
        turn.reads.clear();
    }

    void end(Bytes name) {
        Turn turn = byName.isEmpty() ? null : byName.remove(name);
        if (turn != null) {
            if (turn.begun) {
                earlier.ranOut(turn);
            }
            release(turn);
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
        Turn turn = byName.isEmpty() ? null : byName.remove(part.name);
        if (turn != null) {
            if (turn.begun) {
                earlier.used(turn, part);
                usualTurn.record(host.nanoTime() - turn.beganNanos);
            }
            release(turn);
        } else {
            earlier.cameLate(part);
        }
    }

    /// Ends the turns that have run out, and says whether any remain.
    boolean expire() {
        long now = host.nanoTime();
        for (Iterator<Turn> turns = byName.values().iterator(); turns.hasNext(); ) {
            Turn turn = turns.next();
            if (now - (turn.waiting ? turn.lastChanceNanos + turnNanos : turn.expiresNanos) >= 0) {
                turns.remove();
                if (turn.begun) {
                    earlier.ranOut(turn);
                }
                release(turn);
                host.mark(Mark.TURN_EXPIRED);
            }
        }
        return !byName.isEmpty();
    }

    private void release(Turn turn) {
        leaveLines(turn, false);
        begin(turn);
        releaseMemory(turn);
        for (Slot slot : turn.slots) {
            slot.leaveTurn(turn);
            if (!slot.equals(whole)) {
                cache.unpin(slot);
            }
        }
    }
}
