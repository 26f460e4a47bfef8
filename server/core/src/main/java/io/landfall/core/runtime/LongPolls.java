package io.landfall.core.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/// Readers who wait for a leader's applied state to pass a position. They are looked at on the leader's tick, so that
/// a commit does nothing for them. Losing one loses nothing: its gateway asks again, from the same position.
public final class LongPolls {
    /// Shorter than a gateway's patience, so that waiting is not taken for silence.
    public static final int LONGEST_WAIT_MILLIS = 500;

    private record Watcher(long after, long deadlineNanos, Runnable answer) {}

    private final GroupContext context;
    private final LongSupplier position;
    private List<Watcher> watchers = new ArrayList<>();

    public LongPolls(GroupContext context, LongSupplier position) {
        this.context = context;
        this.position = position;
    }

    /// Runs `answer` once the position is past `after`, or the wait is over. A reader who is ahead of the position does
    /// not
    /// wait: it must be told so before the position overtakes it, or it would miss what lies between.
    public void await(long after, int waitMillis, Runnable answer) {
        if (waitMillis == 0 || position.getAsLong() != after) {
            answer.run();
        } else {
            long waitNanos = MILLISECONDS.toNanos(Math.min(waitMillis, LONGEST_WAIT_MILLIS));
            watchers.add(new Watcher(after, context.nanoTime() + waitNanos, answer));
        }
    }

    /// Answers those who are due, and says whether any still wait.
    public boolean tick() {
        if (watchers.isEmpty()) {
            return false;
        }
        long now = context.nanoTime();
        long reached = position.getAsLong();
        List<Watcher> all = watchers;
        watchers = new ArrayList<>();
        for (Watcher watcher : all) {
            if (reached > watcher.after || now - watcher.deadlineNanos >= 0) {
                watcher.answer.run();
            } else {
                watchers.add(watcher);
            }
        }
        return !watchers.isEmpty();
    }
}
