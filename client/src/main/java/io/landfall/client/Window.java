package io.landfall.client;

import io.grpc.Status;
import io.landfall.client.ThroughputCap.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many of the application's calls run at once, by the delays that their answers report. A whole {@code
 * transact} is one call, so it is admitted once. The excess waits here, where it costs the cluster nothing and holds no
 * turns.
 *
 * <p>The newest goes first. Serving the oldest would make every caller wait as long as it can bear. Calls that have
 * waited for a second are the backlog, which takes the room that is left, oldest first, so that a pause or a burst loses
 * nothing. Once much of a backlog has run out of time, catching up has failed, and the rest gets only a little room. So
 * new calls are fast again as soon as an overload ends, however much it has left behind.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Window {
    /** The client's clock, threads and settings. */
    interface Host {
        long nanoTime();

        void after(long nanos, Runnable task);

        void soon(Runnable task);

        boolean isClosed();

        /** Whether any request is at a node. */
        boolean awaitsAnswers();

        boolean hasBulkCallsWaiting();

        boolean waitsOutOverload();

        /** How many calls the nodes say are too few to be the cause of a delay. */
        int allowance();
    }

    private static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Catching up has failed once a call has been shed for every this many that still wait. */
    private static final int WAITING_PER_SHED = 8;

    /** The backlog then starts only while this share of the allowance is running, which is too little to queue. */
    private static final int BACKLOG_SHARE_OF_ALLOWANCE = 8;

    /** One start in this many goes to the oldest call, or callers that each wait for their last answer could starve. */
    private static final int STARTS_PER_OLDEST = 8;

    private static final int SHED_BATCH = 128;

    /** @param kind null if the cap ignores it */
    private record Waiter(
            CompletableFuture<?> result,
            Runnable start,
            long sinceNanos,
            long giveUpNanos,
            long deadline,
            @Nullable Kind kind) {}

    /** @param lateNanos if it ends after this, it is taken to have run out of time */
    private record Admitted(Waiter call, ThroughputCap.@Nullable Second startedIn, long lateNanos) {}

    private final Host host;
    private final int mostCalls;
    private final Deque<Waiter> waiting = new ArrayDeque<>();
    private final Limit limit = new Limit();
    private ThroughputCap cap;
    private int allowance;
    private int running;
    private long starts;
    private long startsAtOldest;
    private boolean ticking;

    /** Calls that have been shed since none last waited. */
    private long lost;

    /** Whether the oldest calls are the first to run out of time, which spares each tick a pass over a long backlog. */
    private boolean inOrder;

    // Since the last review.
    private long reviewedNanos;
    private int peak;
    private int samples;
    private long distanceNanos;

    Window(Host host, int mostCalls) {
        this.host = host;
        reviewedNanos = host.nanoTime();
        cap = new ThroughputCap(reviewedNanos);
        this.mostCalls = mostCalls;
    }

    /**
     * Starts a call now or later. It holds its place until its result is complete. It is failed without having started
     * if it would have less than a quarter of its time left.
     */
    void enter(CompletableFuture<?> result, long deadline, Runnable start) {
        enter(result, deadline, start, Kind.PLAIN, mostCalls);
    }

    /** For a call that runs the application's function, which may make calls of its own. */
    void enterFunction(CompletableFuture<?> result, long deadline, Runnable start) {
        enter(result, deadline, start, Kind.FUNCTION, mostCalls);
    }

    /** For a call that asks to wait for news. How long it runs says nothing of the cluster, so the cap ignores it. */
    void enterLongPoll(CompletableFuture<?> result, long deadline, Runnable start) {
        enter(result, deadline, start, null, mostCalls);
    }

    /** For a page of a stream, which a refusal would end. A stream has one call open, so it needs no other bound. */
    void enterPage(CompletableFuture<?> result, long deadline, Runnable start, boolean isLongPoll) {
        enter(result, deadline, start, isLongPoll ? null : Kind.PLAIN, Integer.MAX_VALUE);
    }

    private void enter(CompletableFuture<?> result, long deadline, Runnable start, @Nullable Kind kind, int mostOpen) {
        boolean startsTicking;
        boolean isFull;
        Admitted admitted = null;
        long now = host.nanoTime();
        Waiter call = new Waiter(result, start, now, threeQuarters(now, deadline), deadline, kind);
        synchronized (this) {
            startsTicking = !ticking;
            if (startsTicking) {
                cap = new ThroughputCap(now); // Nothing was open, so any overload has ended.
            }
            ticking = true;
            isFull = running + waiting.size() >= mostOpen;
            if (!isFull && hasRoom(kind)) {
                admitted = admit(call, now);
            } else if (!isFull) {
                add(call);
            } else {
                lost++;
            }
        }
        if (admitted != null) {
            start(admitted);
        } else if (isFull) {
            result.completeExceptionally(new LandfallException(
                    Status.Code.RESOURCE_EXHAUSTED,
                    "This client already has " + mostCalls + " calls open. Wait for some to finish."));
        }
        if (startsTicking) {
            host.after(REVIEW_NANOS, this::tick);
        }
    }

    /** Takes in the mean time of some answers, how much of that was in queues, and how much was the way there and back. */
    synchronized void observe(int count, long tookNanos, long delayNanos, long transitNanos) {
        limit.observe(delayNanos, count);
        cap.observe(count, tookNanos - transitNanos);
        samples += count;
        distanceNanos += count * Math.max(0, tookNanos - delayNanos);
    }

    /** A refusal counts as a delay without end. */
    synchronized void refused() {
        limit.observe(Long.MAX_VALUE, 1);
        samples++;
    }

    private static long threeQuarters(long nowNanos, long deadline) {
        return nowNanos + (deadline - nowNanos) / 4 * 3;
    }

    private boolean hasRoom(@Nullable Kind kind) {
        return running < limit.size() && (kind == null || cap.hasRoom(kind));
    }

    private void add(Waiter waiter) {
        long afterLast = waiting.isEmpty() ? 0 : waiter.giveUpNanos - waiting.getLast().giveUpNanos;
        inOrder = waiting.isEmpty() || (inOrder && afterLast > -REVIEW_NANOS);
        lost = waiting.isEmpty() ? 0 : lost;
        waiting.add(waiter);
    }

    private Admitted admit(Waiter call, long nowNanos) {
        running++;
        starts++;
        peak = Math.max(peak, running);
        return new Admitted(
                call, call.kind == null ? null : cap.started(call.kind), threeQuarters(nowNanos, call.deadline));
    }

    private void start(Admitted admitted) {
        CompletableFuture<?> result = admitted.call.result;
        result.whenComplete((value, error) -> leave(admitted));
        try {
            if (!result.isDone()) {
                admitted.call.start.run();
            }
        } catch (RuntimeException | Error e) {
            result.completeExceptionally(e);
        }
    }

    private void leave(Admitted ended) {
        Admitted next;
        long now = host.nanoTime();
        synchronized (this) {
            running--;
            if (ended.call.kind != null && ended.startedIn != null) {
                cap.ended(ended.call.kind, ended.startedIn, now - ended.lateNanos < 0);
            }
            next = admitNext(now);
        }
        if (next != null) {
            // Not by a direct call, which would recurse through a queue of cancelled ones.
            host.soon(() -> start(next));
        }
    }

    private @Nullable Admitted admitNext(long nowNanos) {
        if (waiting.isEmpty() || host.isClosed()) {
            return null;
        }
        boolean oldestsTurn = starts - startsAtOldest >= STARTS_PER_OLDEST;
        boolean onlyBacklog = nowNanos - waiting.getLast().sinceNanos >= BACKLOG_NANOS;
        boolean isCatchingUp = lost * WAITING_PER_SHED <= waiting.size();
        if (!oldestsTurn && onlyBacklog && !isCatchingUp && running > allowance / BACKLOG_SHARE_OF_ALLOWANCE) {
            return null;
        }
        if (!hasRoom((oldestsTurn || onlyBacklog ? waiting.getFirst() : waiting.getLast()).kind)) {
            return null;
        }
        startsAtOldest = oldestsTurn ? starts : startsAtOldest;
        return admit(oldestsTurn || onlyBacklog ? waiting.removeFirst() : waiting.removeLast(), nowNanos);
    }

    /** Runs for as long as any call is open. */
    private void tick() {
        List<Waiter> shed = new ArrayList<>();
        List<Admitted> admitted = new ArrayList<>();
        boolean again;
        synchronized (this) {
            long now = host.nanoTime();
            boolean shedsAll = (review(now) && !host.waitsOutOverload()) || host.isClosed();
            cap.review(now, host.allowance(), host.awaitsAnswers());
            if (host.hasBulkCallsWaiting()) {
                cap.lift(); // An import's calls run long because they wait for each other, which must shed none.
            }
            while (!waiting.isEmpty() && (shedsAll || now - waiting.getFirst().giveUpNanos >= 0)) {
                shed.add(waiting.removeFirst());
            }
            if (!inOrder) {
                waiting.removeIf(waiter -> now - waiter.giveUpNanos >= 0 && shed.add(waiter));
            }
            lost += shed.size();
            for (Admitted next; (next = admitNext(now)) != null; ) {
                admitted.add(next);
            }
            again = (running > 0 || !waiting.isEmpty()) && !host.isClosed();
            ticking = again;
        }
        admitted.forEach(next -> host.soon(() -> start(next)));
        if (!shed.isEmpty()) {
            var overloaded = new LandfallException(
                    Status.Code.RESOURCE_EXHAUSTED,
                    "The cluster is overloaded, and this call sent nothing. Try again later.");
            // In small batches, because the application's callbacks run on threads that also carry the admitted calls.
            for (int i = 0; i < shed.size(); i += SHED_BATCH) {
                List<Waiter> batch = shed.subList(i, Math.min(shed.size(), i + SHED_BATCH));
                host.soon(() -> batch.forEach(waiter -> waiter.result.completeExceptionally(overloaded)));
            }
        }
        if (again) {
            host.after(REVIEW_NANOS, this::tick);
        }
    }

    /** Says whether the cluster is overloaded. A distant one is given a round trip to show the effect of each change. */
    private boolean review(long nowNanos) {
        if (samples > 0 && nowNanos - reviewedNanos < distanceNanos / samples) {
            return false;
        }
        allowance = host.allowance();
        boolean overloaded = limit.review(running, peak, allowance);
        reviewedNanos = nowNanos;
        peak = running;
        samples = 0;
        distanceNanos = 0;
        return overloaded;
    }
}
