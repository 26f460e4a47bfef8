package io.landfall.core.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.message.Address;
import io.landfall.core.message.Message;
import io.landfall.core.model.Retention;
import java.util.function.Consumer;

/// Runs a [Leader] for one term: starts it, ticks it while it has work, and silences it at the end.
public final class Term {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(10);
    private static final long TICK_NANOS_PER_ITEM = 10_000;
    private static final int BEATS_PER_TICK = 6;

    private final Host host;
    private final Replica replica;
    private final Rounds rounds;
    private final Leader leader;
    private boolean ticking;

    /// The replica must have saved all that it has applied, since the leader looks keys up in its rows.
    public Term(Host host, Replica replica, Log log) {
        this.host = host;
        this.replica = replica;
        replica.leading(true);
        rounds = new Rounds(host, replica, log);
        leader = replica.lead(rounds);
        rounds.beforeEach(leader::beforeRound);
        keepTicking();
    }

    /// The time between passes over open work. It grows with the work, so that a backlog cannot take all the CPU.
    public static long tickNanos(int items, long beatNanos) {
        return Math.max(
                BEATS_PER_TICK * beatNanos, Math.clamp(items * TICK_NANOS_PER_ITEM, TICK_NANOS, 10 * TICK_NANOS));
    }

    /// Says whether the leader took the message.
    public boolean receive(Address from, Message message) {
        if (rounds.isSwamped()) {
            return false; // Like any lost message, it will be sent again.
        }
        leader.receive(from, message);
        keepTicking();
        return true;
    }

    public void askedAgain(Message request) {
        leader.askedAgain(request);
    }

    public void cancelled(Address from, Message request) {
        leader.cancelled(from, request);
    }

    public void age(Retention retention, long wallMillis) {
        leader.age(retention, wallMillis);
    }

    public int open() {
        return leader.open();
    }

    public void forEachOpenLongerThan(long nanos, Consumer<OpenTransaction> viewer) {
        leader.forEachOpenLongerThan(nanos, viewer);
    }

    public boolean isStaging() {
        return leader.isStaging();
    }

    public void end() {
        rounds.end();
        leader.end();
        replica.leading(false);
    }

    private void keepTicking() {
        if (!ticking) {
            ticking = true;
            host.schedule(tickNanos(leader.open(), host.beatNanos()), this::tick);
        }
    }

    private void tick() {
        ticking = false;
        if (rounds.hasEnded()) {
            return;
        }
        if (leader.tick() || !rounds.isIdle()) {
            keepTicking();
        } else {
            leader.shrink();
            rounds.shrink();
        }
    }
}
