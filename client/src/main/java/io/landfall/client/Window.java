package io.landfall.client;

import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many calls of {@code transact} run at once while nodes say that they are overloaded. The rest wait here,
 * where they cost the cluster nothing and hold no turns.
 *
 * <p>Once a backlog has formed, the newest goes first. Serving the oldest would make every caller wait as long as it
 * can bear; this way those who are served are served quickly, and the backlog goes as soon as there is room.
 */
final class Window {
    private static final double TOLERATED_SHARE = 0.03;
    private static final int LEAST_SIZE = 64;
    private static final int MOST_SIZE = 1_000_000;
    private static final long ADJUST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private record Waiter(Attempts attempts, long sinceNanos, long giveUpNanos) {}

    private final Cluster cluster;
    private final Deque<Waiter> waiting = new ArrayDeque<>();
    private int size = MOST_SIZE;
    private int running;
    private int refusals;
    private int finished;
    private boolean adjusting;

    Window(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Starts the attempts now or later. They are shed if they would have less than a quarter of their time left. */
    void enter(Attempts attempts, long deadline) {
        synchronized (this) {
            if (running >= size) {
                long now = System.nanoTime();
                long patience = cluster.waitsOutOverload() ? (deadline - now) * 3 / 4 : 0;
                waiting.add(new Waiter(attempts, now, now + patience));
                return;
            }
            running++;
        }
        start(attempts);
    }

    synchronized void overloaded() {
        refusals++;
        if (!adjusting) {
            adjusting = true;
            finished = 0;
            cluster.after(ADJUST_NANOS / 4, this::adjust);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void start(Attempts attempts) {
        if (attempts.result.isDone()) {
            // Not by a direct call, which would recurse through a queue of cancelled ones.
            cluster.after(0, this::leave);
            return;
        }
        attempts.result.whenComplete((outcome, error) -> leave());
        attempts.begin();
    }

    private void leave() {
        Attempts next;
        synchronized (this) {
            running--;
            finished++;
            next = admitNext();
        }
        if (next != null) {
            cluster.after(0, () -> start(next));
        }
    }

    private @Nullable Attempts admitNext() {
        if (running >= size || waiting.isEmpty()) {
            return null;
        }
        running++;
        boolean backlog = System.nanoTime() - waiting.getFirst().sinceNanos > BACKLOG_NANOS;
        return (backlog ? waiting.removeLast() : waiting.removeFirst()).attempts;
    }

    /**
     * While more are running than the window allows, nothing is admitted and the last cut has yet to take effect. So it
     * is not cut again, and it reopens as soon as the refusals end: those left may be waiting seconds for a hot key.
     */
    static int nextSize(int size, int running, double refusedShare) {
        // A few refusals say only that one node is full, and the others should not idle for it.
        boolean overloaded = refusedShare > TOLERATED_SHARE;
        if (running > size) {
            return overloaded ? size : running;
        }
        return overloaded ? Math.max(LEAST_SIZE, (int) (running * (1 - refusedShare / 2))) : size + size / 10;
    }

    /** Runs from the first refusal until the window is wide open again. */
    private void adjust() {
        List<Attempts> shed = new ArrayList<>();
        List<Attempts> admitted = new ArrayList<>();
        boolean again;
        synchronized (this) {
            size = nextSize(size, running, refusals / (double) (refusals + finished + 1));
            refusals = 0;
            finished = 0;
            long now = System.nanoTime();
            waiting.removeIf(
                    waiter -> (cluster.isClosed() || now - waiter.giveUpNanos >= 0) && shed.add(waiter.attempts));
            for (Attempts next; (next = admitNext()) != null; ) {
                admitted.add(next);
            }
            again = size < MOST_SIZE && !cluster.isClosed();
            adjusting = again;
            size = again ? size : Integer.MAX_VALUE / 20;
        }
        shed.forEach(attempts -> attempts.result.completeExceptionally(new LandfallException(
                Status.Code.RESOURCE_EXHAUSTED,
                "The cluster is overloaded, and this call sent nothing. Try again later.")));
        admitted.forEach(this::start);
        if (again) {
            cluster.after(ADJUST_NANOS, this::adjust);
        }
    }
}
