package io.landfall.core.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.message.Address;
import io.landfall.core.message.Message;

/// Runs a [Leader] for one term: starts it, ticks it while it has work, and silences it at the end.
public final class Term {
    public static final long TICK_NANOS = MILLISECONDS.toNanos(10);

    private final Host host;
    private final Rounds rounds;
    private final Leader leader;
    private boolean ticking;

    /// The replica must have saved all that it has applied, since the leader looks keys up in its rows.
    public Term(Host host, Replica replica, Log log) {
        this.host = host;
        rounds = new Rounds(host, replica, log);
        leader = replica.lead(rounds);
        rounds.beforeEach(leader::beforeRound);
        keepTicking();
    }

    public void receive(Address from, Message message) {
        if (rounds.isSwamped()) {
            return; // Like any lost message, it will be sent again.
        }
        leader.receive(from, message);
        keepTicking();
    }

    public int open() {
        return leader.open();
    }

    public void end() {
        rounds.end();
    }

    private void keepTicking() {
        if (!ticking) {
            ticking = true;
            host.schedule(TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        ticking = false;
        if (!rounds.hasEnded() && (leader.tick() || !rounds.isIdle())) {
            keepTicking();
        }
    }
}
