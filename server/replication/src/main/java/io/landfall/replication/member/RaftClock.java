package io.landfall.replication.member;

import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;

/// MicroRaft's clock, in which a heartbeat lasts a second, since that is the shortest that it can be given.
final class RaftClock extends Clock {
    private static final long MILLIS_PER_TICK = 1000 / TimeoutTicks.HEARTBEAT;
    /// MicroRaft reads "no heartbeat yet" as time zero, so the clock starts well after it.
    private static final long ORIGIN_TICKS = 1000;

    private final RaftWorker worker;
    private long skippedTicks = ORIGIN_TICKS;

    RaftClock(RaftWorker worker) {
        this.worker = worker;
    }

    void skip(int ticks) {
        skippedTicks += ticks;
    }

    /// Runs the task with the clock at an earlier tick of the loop.
    void asOf(long tick, Runnable task) {
        long back = worker.now() - tick;
        skippedTicks -= back;
        task.run();
        skippedTicks += back;
    }

    long ticksSince(long millis) {
        return (millis() - millis) / MILLIS_PER_TICK;
    }

    @Override
    public long millis() {
        return (worker.now() + skippedTicks) * MILLIS_PER_TICK;
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(millis());
    }

    @Override
    public ZoneId getZone() {
        return ZoneOffset.UTC;
    }

    @Override
    public Clock withZone(ZoneId zone) {
        throw new UnsupportedOperationException();
    }
}
