package io.landfall.core.room;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToGateway.RoomAnswer;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.WantedKey;
import io.landfall.core.model.WantedKey.Use;
import io.landfall.core.room.Visit.Claim;
import io.landfall.core.room.Visit.Phase;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.LongLeases;
import io.landfall.core.runtime.Metric;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;

/// Gives a *pass* to the earliest waiter whose keys are all free. No collection can do that by itself, since it
/// would keep a key idle for a waiter that is stuck at another.
///
/// It lives in one shard leader's memory, and only advises: it logs nothing, and every run is checked at its keys
/// as any other is. So a room that is lost, doubled or lied to costs time, and never a right answer.
public final class WaitingRoom {
    /// The shard whose leader has the room. Bookings that share a key must all meet in one.
    public static final int SHARD = 1;

    /// A waiter that is first in all its lines is passed so often. Then its keys are kept for it.
    private static final int MOST_PASSED = 4;

    /// How far down a line it looks for a waiter whose other keys are free.
    private static final int MOST_SEARCHED = 128;

    /// How long a chain of undecided passes a new one may follow. With fewer, keys idle while the news of a commit
    /// is on its way. With more, parts wait at one key while they hold others, and give way. A rewrite can follow
    /// more, because its read waits for those, and then it holds nothing but turns. See `journal/waiting-room.md`.
    private static final int MOST_AHEAD = 2;

    private static final int MOST_REWRITES_AHEAD = 3;

    /// A submit with no outcome after this long has met something that is stuck, or the news was lost.
    private static final long UNDECIDED_NANOS = MILLISECONDS.toNanos(500);

    /// An overdue waiter stays if the rest of its wait is under this share of its patience.
    private static final int GRACE_SHARE = 8;

    /// So functions that give up for reasons of their own cost each waiter only so many runs.
    private static final int MOST_WAKINGS = 2;

    /// About 2 MiB, for which nobody is charged. One that is forgotten joins the back.
    private static final int MOST_CALLERS = 16_384;

    private static final int VISIT_BYTES = 512;
    private static final int CLAIM_BYTES = 320;

    /// A sweep looks at every claim, so they come less often when there are very many.
    private static final long SWEEP_NANOS_PER_CLAIM = 2_000;

    private static final Comparator<Visit> BY_RANK = Comparator.comparingLong(visit -> visit.caller.rank);

    private final GroupContext context;
    private final LongLeases leases;
    private final SequencedMap<Long, Visit.Caller> callers = new LinkedHashMap<>();
    private Map<Long, Visit> visits = new LinkedHashMap<>();
    private Map<Line.Key, Line> lines = new HashMap<>();
    private long ranks;
    private long passes;
    private long nextSweepNanos;

    public WaitingRoom(GroupContext context) {
        this.context = context;
        leases = new LongLeases(context);
        nextSweepNanos = context.nanoTime();
    }

    public void enter(ReplyAddress from, ToLedger.EnterRoom request) {
        long now = context.nanoTime();
        Visit present = visits.get(request.caller());
        if (present != null && present.request.visit() == request.visit() && present.phase != Phase.SUBMITTED) {
            rejoin(present, from, request, now);
            return;
        }
        Visit.Caller caller = present != null ? present.caller : callerOf(request.caller());
        if (request.visit() < caller.lastVisit || (request.visit() == caller.lastVisit && caller.hadPass)) {
            context.reply(from, RoomAnswer.LOOK_AGAIN); // A late copy. Nobody would use its pass.
            return;
        }
        if (present != null) {
            sendAway(present, RoomAnswer.LOOK_AGAIN);
        }
        if (context.memory().tryCharge(from.client(), bytesOf(request))) {
            join(new Visit(caller, request, from.client(), passes), from, now);
        } else {
            context.reply(from, RoomAnswer.GO_WITHOUT);
        }
        if (present != null) {
            serveLinesOf(present, now);
        }
    }

    private Visit.Caller callerOf(long id) {
        Visit.Caller caller = callers.get(id) instanceof Visit.Caller known ? known : new Visit.Caller(ranks++);
        callers.putLast(id, caller);
        if (callers.size() > MOST_CALLERS) {
            callers.pollFirstEntry();
        }
        return caller;
    }

    /// Its client has sent the same finish through another gateway.
    private void rejoin(Visit visit, ReplyAddress from, ToLedger.EnterRoom request, long nowNanos) {
        answer(visit, RoomAnswer.LOOK_AGAIN);
        visit.asker = from;
        if (visit.phase == Phase.WAITING) {
            visit.dueNanos = nowNanos + MILLISECONDS.toNanos(request.waitMillis());
        } else {
            answerWithPass(visit);
        }
    }

    private void join(Visit visit, ReplyAddress from, long nowNanos) {
        Visit.Caller caller = visit.caller;
        caller.hadPass = false;
        caller.lastVisitNanos = caller.lastVisit == visit.request.visit() ? caller.lastVisitNanos : nowNanos;
        caller.lastVisit = visit.request.visit();
        visit.asker = from;
        visit.sweptNanos = nowNanos;
        visit.dueNanos = nowNanos + MILLISECONDS.toNanos(visit.request.waitMillis());
        visits.put(visit.request.caller(), visit);
        List<WantedKey> keys = visit.request.keys();
        for (int i = 0; i < keys.size(); i++) {
            var key = new Line.Key(keys.get(i).collection(), keys.get(i).hash());
            Line line = lines.computeIfAbsent(key, _ -> new Line(key, nowNanos));
            if (line.add(visit)) {
                visit.claims.add(new Claim(line, keys.get(i).use(), i));
            }
        }
        if (!tryToPass(visit, nowNanos) && !refuseIfLate(visit, nowNanos)) {
            context.mark(Metric.ROOM_WAITED);
        }
    }

    public void used(ToLedger.PassUsed news) {
        Visit visit = visits.get(news.caller());
        if (visit == null || visit.request.visit() != news.visit() || visit.phase == Phase.WAITING) {
            return;
        }
        long now = context.nanoTime();
        switch (news.progress()) {
            case SUBMITTED -> {
                stopRunning(visit);
                visit.dueNanos = now + UNDECIDED_NANOS;
            }
            case COMMITTED -> {
                visit.claims.forEach(claim -> claim.line.committed(now));
                remove(visit);
            }
            case GAVE_UP -> {
                stopRunning(visit); // Its pass was put to use.
                remove(visit);
                wakeThoseBehind(visit, now);
            }
            case LEFT -> {
                if (visit.phase == Phase.SUBMITTED) {
                    visit.doomFollowers();
                }
                remove(visit);
            }
        }
        serveLinesOf(visit, now);
    }

    /// They run side by side without a pass, so a key that has sold out answers its whole line at once.
    private void wakeThoseBehind(Visit gaveUp, long nowNanos) {
        List<Visit> woken = new ArrayList<>();
        for (Claim claim : gaveUp.claims) {
            for (Visit waiter : List.copyOf(claim.line.waiting)) {
                if (waiter.caller.wakings++ < MOST_WAKINGS) {
                    sendAway(waiter, RoomAnswer.LOOK_AGAIN);
                    woken.add(waiter);
                }
            }
        }
        woken.forEach(waiter -> serveLinesOf(waiter, nowNanos));
    }

    public void cancel(ReplyAddress from, ToLedger.EnterRoom request) {
        if (visits.get(request.caller()) instanceof Visit visit && from.equals(visit.asker)) {
            sendAway(visit, RoomAnswer.LOOK_AGAIN);
            serveLinesOf(visit, context.nanoTime());
        }
    }

    /// Says whether anybody is left.
    public boolean tick() {
        long now = context.nanoTime();
        if (visits.isEmpty() || now - nextSweepNanos < 0) {
            return !visits.isEmpty();
        }
        leases.expire();
        List<Visit> all = new ArrayList<>(visits.values());
        all.sort(BY_RANK);
        long claims = 0;
        for (Visit visit : all) {
            claims += visit.claims.size();
            if (visit.phase != Phase.WAITING && now - visit.dueNanos >= 0) {
                context.mark(Metric.ROOM_PASS_EXPIRED);
                visit.claims.forEach(claim -> claim.line.wasWasted |= visit.phase == Phase.RUNNING);
                remove(visit);
            }
        }
        for (Visit visit : all) {
            if (visit.phase == Phase.WAITING && !tryToPass(visit, now)) {
                endWaitIfDue(visit, now);
            }
        }
        nextSweepNanos = now + claims * SWEEP_NANOS_PER_CLAIM;
        return !visits.isEmpty();
    }

    private void endWaitIfDue(Visit waiter, long nowNanos) {
        if (waiter.claims.stream().allMatch(claim -> claim.line.depth() == 0 || claim.line.isMoving(nowNanos))) {
            waiter.caller.waitedNanos += nowNanos - waiter.sweptNanos;
        }
        waiter.sweptNanos = nowNanos;
        boolean isOverdue = waiter.caller.waitedNanos >= waiter.patienceNanos();
        if ((isOverdue && refuseIfLate(waiter, nowNanos)) || nowNanos - waiter.dueNanos < 0) {
            return;
        }
        boolean isStuck = waiter.claims.stream()
                .map(claim -> claim.line)
                .anyMatch(line -> line.depth() > 0 && !line.isMoving(nowNanos) && line.wasWasted);
        long millis = NANOSECONDS.toMillis(nowNanos - waiter.caller.lastVisitNanos);
        sendAway(
                waiter,
                isStuck ? RoomAnswer.GO_WITHOUT : new RoomAnswer(RoomAnswer.Verdict.NOT_YET, 0, List.of(), millis));
    }

    /// A forecast may be wrong for a waiter of several keys, which others pass. So one that is long overdue stays
    /// only if it is next.
    private boolean refuseIfLate(Visit waiter, long nowNanos) {
        long waitedNanos = waiter.caller.waitedNanos;
        long graceNanos = waiter.patienceNanos() / GRACE_SHARE;
        long allowedNanos = Math.max(waiter.patienceNanos() - waitedNanos, graceNanos);
        boolean isLongOverdue = waitedNanos > waiter.patienceNanos() + 2 * graceNanos;
        for (Claim claim : waiter.claims) {
            long nanos = claim.line.expectedWaitNanos(waiter, nowNanos);
            if (nanos > allowedNanos || (isLongOverdue && !waiter.equals(claim.line.first()))) {
                context.mark(Metric.KEY_SATURATED);
                long millis = NANOSECONDS.toMillis(waitedNanos + nanos) + 1;
                sendAway(waiter, new RoomAnswer(RoomAnswer.Verdict.SATURATED, 0, List.of(claim.index), millis));
                return true;
            }
        }
        return false;
    }

    /// Its keys may be free now, and so may those of the passes that followed it.
    private void serveLinesOf(Visit visit, long nowNanos) {
        Set<Visit> next = new TreeSet<>(BY_RANK);
        for (Claim claim : visit.claims) {
            addCandidates(claim.line, next);
            if (visit.phase == Phase.GONE && claim.batch != null && claim.line.latest() instanceof Line.Batch behind) {
                for (Claim other : behind.first.claims) {
                    if (!other.line.equals(claim.line)) {
                        addCandidates(other.line, next);
                    }
                }
            }
        }
        for (Visit waiter : next) {
            var _ = waiter.phase == Phase.WAITING && tryToPass(waiter, nowNanos);
        }
    }

    private static void addCandidates(Line line, Set<Visit> next) {
        if (!(line.latest() instanceof Line.Batch batch && batch.running > 0 && batch.use == Use.REWRITE)) {
            next.addAll(line.waiting.subList(0, Math.min(line.waiting.size(), MOST_SEARCHED)));
        }
    }

    private boolean tryToPass(Visit waiter, long nowNanos) {
        for (Claim claim : waiter.claims) {
            if (!isFree(claim, waiter, nowNanos)) {
                return false;
            }
        }
        long nowMicros = MILLISECONDS.toMicros(context.wallMillis());
        waiter.sinceMicros = Math.min(waiter.request.sinceMicros(), nowMicros);
        boolean[] shares = new boolean[waiter.claims.size()];
        for (int i = 0; i < shares.length; i++) {
            Claim claim = waiter.claims.get(i);
            shares[i] = sharesLatest(claim, waiter);
            waiter.sinceMicros = Math.max(waiter.sinceMicros, claim.line.youngestMicros() + 1);
        }
        for (int i = 0; i < shares.length; i++) {
            Claim claim = waiter.claims.get(i);
            if (claim.line.first() instanceof Visit first && !first.equals(waiter) && first.isFirstInAllLines()) {
                first.caller.timesPassed++;
            }
            claim.batch = claim.line.pass(waiter, claim.use, shares[i], passes, nowNanos);
        }
        passes++;
        waiter.phase = Phase.RUNNING;
        waiter.caller.hadPass = true;
        waiter.caller.timesPassed = 0;
        waiter.caller.waitedNanos = 0;
        waiter.passedNanos = nowNanos;
        waiter.dueNanos = nowNanos + leases.grant(waiter.client, waiter.leaseNanos());
        context.mark(Metric.ROOM_PASS);
        answerWithPass(waiter);
        return true;
    }

    /// A key is free once its holders have submitted, since the next may read what they staged. All who were
    /// waiting when a batch began may join it, so that the others stop once for them all.
    private static boolean isFree(Claim claim, Visit waiter, long nowNanos) {
        Line line = claim.line;
        Line.Batch latest = line.latest();
        if (latest == null) {
            return !isKeptFrom(waiter, line, nowNanos);
        }
        if (sharesLatest(claim, waiter)) {
            return waiter.passesBefore <= latest.passesBefore || !isKeptFrom(waiter, line, nowNanos);
        }
        return latest.running == 0 && mayFollow(claim, waiter, latest) && !isKeptFrom(waiter, line, nowNanos);
    }

    /// The ledger gives a retry's parts the age of its first attempt, so they would push aside those that they
    /// follow.
    private static boolean mayFollow(Claim claim, Visit waiter, Line.Batch latest) {
        int mostAhead = claim.use == Use.REWRITE && latest.use == Use.REWRITE ? MOST_REWRITES_AHEAD : MOST_AHEAD;
        return !waiter.request.isRetry()
                && !latest.first.isDoomed
                && (latest.followsFewerThan(mostAhead)
                        || (claim.use == Use.REWRITE && followsOneRival(waiter, latest.first)));
    }

    /// If all the keys that it contends for come free together, its read may as well wait at them.
    private static boolean followsOneRival(Visit waiter, Visit rival) {
        for (Claim claim : waiter.claims) {
            Line line = claim.line;
            if (!line.isOnlyWantedBy(waiter) && !(line.latest() instanceof Line.Batch its && its.first.equals(rival))) {
                return false;
            }
        }
        return true;
    }

    /// Puts share a key's rounds only as their transactions' last parts, and each has only one of those.
    private static boolean sharesLatest(Claim claim, Visit waiter) {
        return claim.line.latest() instanceof Line.Batch latest
                && latest.use == claim.use
                && claim.use != Use.REWRITE
                && (claim.use != Use.PUT || waiter.contendsOnlyFor(claim.line));
    }

    /// The earliest waiter of all is first in all its lines, so nobody starves. But it keeps no key idle while
    /// another of its keys is held up.
    private static boolean isKeptFrom(Visit waiter, Line line, long nowNanos) {
        Visit first = requireNonNull(line.first());
        return !first.equals(waiter)
                && first.caller.timesPassed >= MOST_PASSED
                && first.isFirstInAllLines()
                && first.claims.stream().noneMatch(claim -> !claim.line.equals(line) && claim.line.isHeldUp(nowNanos));
    }

    private void answerWithPass(Visit visit) {
        List<Integer> awaited = new ArrayList<>();
        for (Claim claim : visit.claims) {
            if (claim.line.first() != null) {
                awaited.add(claim.index);
            }
        }
        answer(visit, new RoomAnswer(RoomAnswer.Verdict.PASS, visit.sinceMicros, awaited, 0));
    }

    private void sendAway(Visit visit, RoomAnswer why) {
        if (visit.asker != null && why.verdict() != RoomAnswer.Verdict.SATURATED) {
            context.mark(why.equals(RoomAnswer.GO_WITHOUT) ? Metric.ROOM_GO_WITHOUT : Metric.ROOM_LOOK_AGAIN);
        }
        answer(visit, why);
        remove(visit);
    }

    private void answer(Visit visit, RoomAnswer answer) {
        if (visit.asker != null) {
            context.reply(visit.asker, answer);
            visit.asker = null;
        }
    }

    private static void stopRunning(Visit visit) {
        if (visit.phase == Phase.RUNNING) {
            visit.claims.forEach(claim -> requireNonNull(claim.batch).running--);
            visit.phase = Phase.SUBMITTED;
        }
    }

    private void remove(Visit visit) {
        if (visit.phase == Phase.RUNNING) {
            leases.wasted(visit.client, visit.passedNanos);
        }
        stopRunning(visit);
        for (Claim claim : visit.claims) {
            if (claim.batch == null) {
                claim.line.remove(visit);
            } else {
                claim.line.decided(claim.batch);
            }
            if (claim.line.isUnused()) {
                lines.remove(claim.line.key);
            }
        }
        visit.phase = Phase.GONE;
        visits.remove(visit.request.caller());
        context.memory().release(visit.client, bytesOf(visit.request));
    }

    private static long bytesOf(ToLedger.EnterRoom request) {
        return VISIT_BYTES + (long) CLAIM_BYTES * request.keys().size();
    }

    /// Only while nobody is here.
    public void shrink() {
        if (visits.isEmpty() && lines.isEmpty()) {
            visits = new LinkedHashMap<>();
            lines = new HashMap<>();
        }
    }

    /// The term is over.
    public void releaseMemory() {
        visits.values().forEach(visit -> context.memory().release(visit.client, bytesOf(visit.request)));
        visits.clear();
    }
}
