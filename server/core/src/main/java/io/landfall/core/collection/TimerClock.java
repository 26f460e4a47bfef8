package io.landfall.core.collection;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.landfall.core.model.Action;
import io.landfall.core.model.Part;
import io.landfall.core.model.Timer;
import io.landfall.core.model.Value;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.ProposalBatcher;
import io.landfall.core.wire.Bytes;

/// The time by which a collection's [Timer]s are due. It runs on the leader's monotonic clock, from the last reading
/// that any leader has logged.
///
/// Invariant: from one reading to any later one, under whichever leaders, it advances by no more than the time that has
/// passed. So no key expires early, whatever wall clocks do. Time without a leader, and since the last logged reading,
/// is lost, and delays every timer by that much.
final class TimerClock {
    private static final long SHORTEST_STEP_MILLIS = 500;
    private static final long LONGEST_STEP_MILLIS = 30_000;
    /// A change of leader loses at most this part of the time that the next timer still has.
    private static final int STEPS_TO_DEADLINE = 100;

    /// The origin follows the wall clock only in steps of this much, so that answers under one leader agree.
    private static final long ORIGIN_SLACK_MILLIS = 20;

    private final GroupContext context;
    private final ProposalBatcher proposals;
    private long startNanos;
    private long startMillis;
    private long loggedMillis;
    private long originMillis;

    TimerClock(GroupContext context, ProposalBatcher proposals) {
        this.context = context;
        this.proposals = proposals;
    }

    /// How far ahead its deadline is set. Readings are rounded down.
    static long spanMillis(Timer timer) {
        return timer.ttlMillis() + 1;
    }

    /// @param millis the last logged reading, which is 0 only if there has never been a timer
    void startFrom(long millis) {
        loggedMillis = millis;
        startNanos = context.nanoTime();
        startMillis = Math.max(1, millis);
    }

    long nowMillis() {
        return startMillis + NANOSECONDS.toMillis(context.nanoTime() - startNanos);
    }

    /// The wall time at which it would have read 0, had it never stood still. It is only for showing deadlines.
    long originMillis() {
        long now = context.wallMillis() - nowMillis();
        originMillis = Math.abs(now - originMillis) > ORIGIN_SLACK_MILLIS ? now : originMillis;
        return originMillis;
    }

    /// Gives the put of a timer its deadline, unless an earlier leader has.
    Part.Touch dated(Part.Touch touch) {
        if (Timer.deadlineMillis(touch.key()) != 0 || !(touch.action() instanceof Action.Put(Value.Binary value))) {
            return touch;
        }
        long now = nowMillis();
        log(now);
        Bytes row = Timer.row(now + spanMillis(Timer.of(value)), Timer.keyOf(touch.key()));
        return new Part.Touch(row, touch.revision(), touch.action());
    }

    void logIfDue(long nextDeadlineMillis) {
        long now = nowMillis();
        if (now - loggedMillis
                >= Math.clamp(
                        (nextDeadlineMillis - now) / STEPS_TO_DEADLINE, SHORTEST_STEP_MILLIS, LONGEST_STEP_MILLIS)) {
            log(now);
        }
    }

    private void log(long millis) {
        if (millis > loggedMillis) {
            loggedMillis = millis;
            proposals.decide().choice(CollectionReplica.Decision.TIMER_CLOCK).number(millis);
        }
    }
}
