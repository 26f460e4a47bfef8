package io.landfall.core.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToGateway;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/// Readers who wait for a leader's applied state to pass a position. Losing one loses nothing: its gateway asks again,
/// from the same position.
///
/// The position is looked at on the leader's tick, which follows every round, so a commit does nothing for them. They
/// keep no tick going, and cost an idle group only the end of their wait.
public final class LongPolls {
    /// An idle stream's keep-alive then takes one request.
    public static final int LONGEST_WAIT_MILLIS = 5_000;

    private record Watcher(long after, long deadlineNanos, Runnable answer) {}

    private final GroupContext context;
    private final ProposalBatcher proposals;
    private final LongSupplier position;
    private Map<ReplyAddress, Watcher> watchers = new LinkedHashMap<>();

    /// Each watcher is at the position that it found, so they all wait until this one is passed.
    private long watchedPosition;

    private boolean hasAlarm;
    private long alarmNanos;

    public LongPolls(GroupContext context, ProposalBatcher proposals, LongSupplier position) {
        this.context = context;
        this.proposals = proposals;
        this.position = position;
    }

    /// Runs `answer` once the position is past `after`, or the wait is over. A reader who is ahead of the position does
    /// not wait: it must be told so before the position overtakes it, or it would miss what lies between.
    public void await(ReplyAddress from, long after, int waitMillis, Runnable answer) {
        if (waitMillis == 0 || position.getAsLong() != after) {
            answer.run();
            return;
        }
        tick();
        watchedPosition = after;
        long deadlineNanos = context.nanoTime() + MILLISECONDS.toNanos(Math.min(waitMillis, LONGEST_WAIT_MILLIS));
        watchers.put(from, new Watcher(after, deadlineNanos, answer));
        wakeBy(deadlineNanos);
    }

    /// The reply only frees what the request holds, since nobody waits for it.
    public void cancel(ReplyAddress from) {
        if (watchers.remove(from) != null) {
            context.reply(from, ToGateway.Declined.NO_ROOM);
        }
    }

    public void tick() {
        if (!watchers.isEmpty() && position.getAsLong() != watchedPosition) {
            answerThoseDue();
        }
    }

    private void answerThoseDue() {
        long now = context.nanoTime();
        long reached = position.getAsLong();
        List<Map.Entry<ReplyAddress, Watcher>> all = List.copyOf(watchers.entrySet());
        watchers = new LinkedHashMap<>();
        for (Map.Entry<ReplyAddress, Watcher> each : all) {
            Watcher watcher = each.getValue();
            if (reached != watcher.after || now - watcher.deadlineNanos >= 0) {
                watcher.answer.run();
            } else {
                watchers.put(each.getKey(), watcher);
                wakeBy(watcher.deadlineNanos);
            }
        }
    }

    private void wakeBy(long deadlineNanos) {
        if (!hasAlarm || deadlineNanos - alarmNanos < 0) {
            hasAlarm = true;
            alarmNanos = deadlineNanos;
            long delay = Math.max(deadlineNanos - context.nanoTime(), LeaderRunner.tickNanos(watchers.size(), 0));
            context.schedule(delay, () -> wake(deadlineNanos));
        }
    }

    /// An alarm that an earlier one has replaced does nothing.
    private void wake(long setForNanos) {
        if (hasAlarm && alarmNanos == setForNanos && !proposals.hasEnded()) {
            hasAlarm = false;
            answerThoseDue();
        }
    }
}
