package io.landfall.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Deque;

/// Credits of a [CreditPool] that become overdue after the same time. The [Door]'s lock guards them.
final class Leases {
    private static final long BATCH_NANOS = MILLISECONDS.toNanos(2);

    private enum State {
        IN_TIME,
        OVERDUE,
        LAPSED
    }

    /// The credits that were taken at about one time, and so become overdue and lapse together.
    final class Batch {
        private final long sinceNanos;
        private int held;
        private State state = State.IN_TIME;

        private Batch(long sinceNanos) {
            this.sinceNanos = sinceNanos;
        }

        void giveBack(int some) {
            held -= some;
            credits -= state == State.LAPSED ? 0 : some;
            overdue -= state == State.OVERDUE ? some : 0;
        }
    }

    private final Deque<Batch> batchesInTime = new ArrayDeque<>();
    private final Deque<Batch> overdueBatches = new ArrayDeque<>();
    private int credits;
    private int overdue;

    /// Those that have neither lapsed nor been given back.
    int credits() {
        return credits;
    }

    /// How many of those are overdue.
    int overdue() {
        return overdue;
    }

    boolean isAnyOverdueSince(long takenNanos) {
        return !overdueBatches.isEmpty() && overdueBatches.getFirst().sinceNanos - takenNanos <= 0;
    }

    Batch take(int more, long nowNanos) {
        Batch batch = batchesInTime.peekLast();
        if (batch == null || nowNanos - batch.sinceNanos >= BATCH_NANOS) {
            batch = new Batch(nowNanos);
            batchesInTime.add(batch);
        }
        batch.held += more;
        credits += more;
        return batch;
    }

    /// @param dueNanos those taken until then become overdue
    /// @param lapseNanos overdue ones that were taken until then lapse
    void advance(long dueNanos, long lapseNanos) {
        while (batchesInTime.peekFirst() instanceof Batch batch && batch.sinceNanos - dueNanos <= 0) {
            overdueBatches.add(batchesInTime.remove());
            batch.state = State.OVERDUE;
            overdue += batch.held;
        }
        while (overdueBatches.peekFirst() instanceof Batch batch
                && (batch.held == 0 || batch.sinceNanos - lapseNanos <= 0)) {
            overdueBatches.remove().state = State.LAPSED;
            overdue -= batch.held;
            credits -= batch.held;
        }
    }
}
