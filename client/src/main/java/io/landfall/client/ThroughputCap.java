package io.landfall.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;

/**
 * While most timed answers spend over a second at the cluster, lets only as many calls run as the cluster has served in the last three.
 * The Node.js client has the same rules.
 *
 * <p>The {@link Limit} cannot protect so slow a cluster. Its floor may be more work than fits in a deadline. And a call
 * that takes 2 s is sent again, after which its answer is not timed, so the limit hears of no delay and grows.
 *
 * <p>Silence alone never starts it, since calls that wait for a dead collection look just the same. By Little's law, it
 * falls only while calls take over 3 s on average.
 */
final class ThroughputCap {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long SLOW_NANOS = SECOND_NANOS;
    private static final int JUDGED_SECONDS = 2;
    private static final int SERVED_SECONDS = 3;

    /** An older call does not count as running, so that those that wait for a dead collection shut no others out. */
    private static final int COUNTED_SECONDS = 5;

    /** With no timed answer, the cluster counts as slow for this long. Meanwhile it works off its queue. */
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final int LEAST_SHARE_OF_ALLOWANCE = 32;

    /** A client that has awaited no answer for this long is no burden, whatever its calls wait for. */
    private static final long IDLE_NANOS = 2 * SECOND_NANOS;

    /** Each kind has the whole cap to itself, since a function may be waiting for a plain call that it has made. */
    enum Kind {
        FUNCTION,
        PLAIN
    }

    /** What happened in one second. */
    static final class Second {
        /** Of the calls that started in it. */
        private int running;

        private int runningFunctions;
        private int served;
        private int slowAnswers;
        private int fastAnswers;
    }

    /** Newest first. */
    private final Deque<Second> seconds = new ArrayDeque<>(List.of(new Second()));

    private long secondBeganNanos;
    private double cap = Double.POSITIVE_INFINITY;
    private boolean isSlow;
    private long heardNanos;
    private long awaitedNanos;

    ThroughputCap(long nowNanos) {
        secondBeganNanos = nowNanos;
        awaitedNanos = nowNanos;
    }

    boolean hasRoom(Kind kind) {
        return cap == Double.POSITIVE_INFINITY || running(kind) + 1 <= cap;
    }

    private int running(Kind kind) {
        int functions = sum(COUNTED_SECONDS, second -> second.runningFunctions);
        return kind == Kind.FUNCTION ? functions : sum(COUNTED_SECONDS, second -> second.running) - functions;
    }

    /** Returns what to pass to {@link #ended}. */
    Second started(Kind kind) {
        seconds.getFirst().running++;
        seconds.getFirst().runningFunctions += kind == Kind.FUNCTION ? 1 : 0;
        return seconds.getFirst();
    }

    void ended(Kind kind, Second startedIn, boolean inTime) {
        startedIn.running--;
        startedIn.runningFunctions -= kind == Kind.FUNCTION ? 1 : 0;
        seconds.getFirst().served += inTime ? 1 : 0;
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
    void review(long nowNanos, int allowance, boolean awaitsAnswers) {
        int slow = sum(JUDGED_SECONDS, second -> second.slowAnswers);
        int fast = sum(JUDGED_SECONDS, second -> second.fastAnswers);
        if (slow + fast > 0) {
            isSlow = slow > fast;
            heardNanos = nowNanos;
        }
        if (isSlow && nowNanos - heardNanos < MEMORY_NANOS) {
            cap = Math.max(Math.max(1, allowance / LEAST_SHARE_OF_ALLOWANCE), served(nowNanos));
        } else {
            cap += cap / 16;
        }
        awaitedNanos = awaitsAnswers ? nowNanos : awaitedNanos;
        if (nowNanos - awaitedNanos >= IDLE_NANOS) {
            lift();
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
