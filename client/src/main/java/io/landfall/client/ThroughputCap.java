package io.landfall.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;

/**
 * While most timed answers take over a second, lets only as many calls run as the cluster has served in the last three.
 * So it does if there are none, and calls are stuck. The Node.js client has the same rules.
 *
 * <p>The {@link Limit} cannot protect so slow a cluster. Its floor may be more work than fits in a deadline. And a call
 * that takes 2 s is sent again, after which its answer is not timed, so the limit hears of no delay and grows.
 *
 * <p>By Little's law, the cap falls only while calls take over 3 s on average. So it does not shut on a cluster that is
 * merely far away, or has slow disks.
 */
final class ThroughputCap {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long SLOW_NANOS = SECOND_NANOS;
    private static final int JUDGED_SECONDS = 2;
    private static final int SERVED_SECONDS = 3;

    /** An older call does not count as running, so that those that wait for a dead collection shut no others out. */
    private static final int COUNTED_SECONDS = 5;

    /** With no timed answer, the cluster counts as slow for this long. That outlasts the calls that made it so. */
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(60);

    private static final int LEAST_SHARE_OF_ALLOWANCE = 128;

    /** What happened in one second. */
    static final class Second {
        /** Of the calls that started in it. */
        private int running;

        private int served;
        private int outOfTime;
        private int slowAnswers;
        private int fastAnswers;
    }

    /** Newest first. */
    private final Deque<Second> seconds = new ArrayDeque<>(List.of(new Second()));

    private int running;
    private long secondBeganNanos;
    private double cap = Double.POSITIVE_INFINITY;
    private boolean isSlow;
    private long heardNanos;

    ThroughputCap(long nowNanos) {
        secondBeganNanos = nowNanos;
    }

    boolean hasRoom() {
        return cap == Double.POSITIVE_INFINITY || sum(COUNTED_SECONDS, second -> second.running) + 1 <= cap;
    }

    /** Returns what to pass to {@link #ended}. */
    Second started() {
        running++;
        seconds.getFirst().running++;
        return seconds.getFirst();
    }

    void ended(Second startedIn, boolean inTime) {
        running--;
        startedIn.running--;
        seconds.getFirst().served += inTime ? 1 : 0;
        seconds.getFirst().outOfTime += inTime ? 0 : 1;
    }

    /** Each fast answer makes room for one more call, so the cap doubles in a round trip, as in TCP's slow start. */
    void observe(int count, long tookNanos) {
        if (tookNanos >= SLOW_NANOS) {
            seconds.getFirst().slowAnswers += count;
        } else {
            seconds.getFirst().fastAnswers += count;
            cap += count;
        }
    }

    /** Call it about every 100 ms while any call is open. */
    void review(long nowNanos, int allowance, boolean isConnected) {
        int slow = sum(JUDGED_SECONDS, second -> second.slowAnswers);
        int fast = sum(JUDGED_SECONDS, second -> second.fastAnswers);
        if (slow + fast > 0) {
            isSlow = slow > fast;
            heardNanos = nowNanos;
        } else if (isConnected && isSwamped(allowance)) {
            isSlow = true;
            heardNanos = nowNanos;
        }
        if (isSlow && nowNanos - heardNanos < MEMORY_NANOS) {
            cap = Math.max(Math.max(1, allowance / LEAST_SHARE_OF_ALLOWANCE), served(nowNanos));
        } else {
            cap += cap / 16;
        }
        if (nowNanos - secondBeganNanos >= SECOND_NANOS) {
            secondBeganNanos = nowNanos;
            seconds.addFirst(new Second());
            if (seconds.size() > COUNTED_SECONDS) {
                seconds.removeLast();
            }
        }
    }

    void lift() {
        isSlow = false;
        cap = Double.POSITIVE_INFINITY;
    }

    /** Many calls run, none is fast, and more get stuck than are served. A sudden flood leaves no answer timed. */
    private boolean isSwamped(int allowance) {
        int old = running - sum(COUNTED_SECONDS, second -> second.running);
        return (running >= Limit.FIRST_SIZE || (allowance > 0 && running >= allowance / 2))
                && sum(COUNTED_SECONDS, second -> second.fastAnswers) == 0
                && old + sum(COUNTED_SECONDS, second -> second.outOfTime - second.served) > 0;
    }

    private int sum(int newestSeconds, ToIntFunction<Second> count) {
        return seconds.stream().limit(newestSeconds).mapToInt(count).sum();
    }

    /** The newest second has only begun, so the oldest makes up the rest of it. */
    private double served(long nowNanos) {
        double left = SERVED_SECONDS + Math.max(0, 1 - (double) (nowNanos - secondBeganNanos) / SECOND_NANOS);
        double served = 0;
        for (Second second : seconds) {
            served += second.served * Math.max(0, Math.min(1, left--));
        }
        return served;
    }
}
