package io.landfall.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Paces the work that grows the store by more than the log has shown: [RowCopies], and sweeps. It has a thread of
/// its own, so a wait here holds up no other group, and is not taken for a disk that hangs.
///
/// A displaced row is on the disk twice, until its family of keys is rewritten. One write displaces at most its own
/// family, and what it copies is what that rewrite need not write. So the room for one rewrite is enough for any one
/// write and for getting that room back. `journal/bugs/deletes-fill-the-disks.md` has the alternatives.
///
/// Invariant: copies leave the room for a rewrite alone, except those of one write at a time, and that room is won
/// back before the next. None takes what the node keeps free.
final class RoomWaits implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(RoomWaits.class);

    /// Every lane may begin a round at once, and so may this thread.
    private static final int ROUNDS_AT_ONCE = 8;

    /// More than one step of a sweep writes.
    private static final long STEP_BYTES = 4 << 20;

    private static final Duration PAUSE = Duration.ofMillis(500);
    private static final long WARN_AFTER_NANOS = SECONDS.toNanos(10);

    private sealed interface Job {}

    /// @param finish carries out the rest of the write
    private record Write(RowCopies copies, Supplier<CompletableFuture<?>> finish) implements Job {}

    private record Step(CompletableFuture<Void> allowed) implements Job {}

    private final Database database;
    private final SpaceMeter meter;
    private final SpaceReclaimer reclaimer;
    private final Runnable flush;
    private final BlockingQueue<Job> jobs = new LinkedBlockingQueue<>();

    RoomWaits(Database database, SpaceMeter meter, SpaceReclaimer reclaimer, Runnable flush) {
        this.database = database;
        this.meter = meter;
        this.reclaimer = reclaimer;
        this.flush = flush;
    }

    /// Makes one round of the copies in the caller's lane if there is room, and says whether that was all.
    boolean copyAtOnce(RowCopies copies) {
        long bytes = meter.ampleBytes() / ROUNDS_AT_ONCE;
        return bytes > 0 && copies.round(bytes, true) && copies.isDone();
    }

    void copyLater(RowCopies copies, Supplier<CompletableFuture<?>> finish) {
        jobs.add(new Write(copies, finish));
    }

    /// See [Store#roomToRewrite].
    CompletableFuture<Void> roomForAStep() {
        CompletableFuture<Void> allowed = new CompletableFuture<>();
        if (hasRoomForAStep()) {
            allowed.complete(null);
        } else {
            jobs.add(new Step(allowed));
        }
        return allowed;
    }

    /// Sweeps may use half of the room for a rewrite. The rest is for getting back what they leave dead.
    private boolean hasRoomForAStep() {
        return (meter.ampleBytes() + meter.spareBytes()) / 2 > STEP_BYTES;
    }

    @Override
    public void run() {
        try {
            while (true) {
                switch (jobs.take()) {
                    case Write write -> advance(write);
                    case Step step -> allow(step);
                }
            }
        } catch (InterruptedException | StoreFailure _) {
            // The store is closing, or has already reported the failure.
        } catch (RuntimeException | Error e) {
            if (!Thread.currentThread().isInterrupted()) {
                database.requireOpen(); // An earlier failure is the one to report.
                throw database.fail(new StoreFailure(StoreFailure.Kind.OTHER, "a group failed to save: " + e, e));
            }
        }
    }

    /// While there is room, large writes take turns.
    private void advance(Write write) throws InterruptedException {
        meter.measure();
        long bytes = meter.ampleBytes() / ROUNDS_AT_ONCE;
        if (!write.copies.isDone() && !(bytes > 0 && write.copies.round(bytes, false))) {
            copyAlone(write.copies);
        }
        if (write.copies.isDone()) {
            finish(write);
        } else {
            jobs.add(write);
        }
    }

    /// Only then is it known what the write has left dead.
    private static void finish(Write write) {
        var _ = write.finish.get().join();
    }

    private void copyAlone(RowCopies copies) throws InterruptedException {
        winBackTheRoom();
        boolean hasWarned = false;
        for (long movedNanos = System.nanoTime(); !copies.isDone(); ) {
            meter.measure();
            long bytes = meter.spareBytes() / database.room().sharers();
            if (bytes > 0 && copies.round(bytes, false)) {
                movedNanos = System.nanoTime();
                continue;
            }
            if (!hasWarned && System.nanoTime() - movedNanos > WARN_AFTER_NANOS) {
                hasWarned = true;
                LOG.warn(
                        "Group {} cannot save here until the disk has room for the old values of keys that were"
                                + " deleted or overwritten. Give it more room, or drop or prune data.",
                        copies.group());
            }
            finishThoseThatNeedNoRoom();
            freeWhatCanBe();
            Thread.sleep(PAUSE);
        }
    }

    /// The room that this takes may be with a merge, which is hurried, or in files that are about to be deleted.
    private void winBackTheRoom() {
        BooleanSupplier isAmple = () -> {
            meter.measure();
            return meter.ampleBytes() > 0;
        };
        while (!Thread.currentThread().isInterrupted()) {
            boolean wasMerging = database.room().reservedBytes() > 0;
            long deadBytes = deadKeyBytes();
            if (reclaimer.makeRoom(isAmple)
                    || !(wasMerging || database.room().reservedBytes() > 0 || deadKeyBytes() < deadBytes)) {
                return;
            }
            database.backgroundRate().await(() -> LockSupport.parkNanos(PAUSE.toNanos()));
        }
    }

    private long deadKeyBytes() {
        return database.families().of(Store.Table.KEYS).stream()
                .mapToLong(database.deadSpace()::of)
                .sum();
    }

    /// They may be of a group that is about to give its space back.
    private void finishThoseThatNeedNoRoom() {
        for (Job job : List.copyOf(jobs)) {
            if (job instanceof Write write && write.copies.isDone() && jobs.remove(job)) {
                finish(write);
            }
        }
    }

    private void allow(Step step) throws InterruptedException {
        meter.measure();
        if (!hasRoomForAStep()) {
            database.deadSpace().historyWasRewritten();
            freeWhatCanBe();
        }
        if (meter.spareBytes() > database.room().sharers() * STEP_BYTES) {
            step.allowed.complete(null);
        } else {
            Thread.sleep(PAUSE);
            jobs.add(step);
        }
    }

    private void freeWhatCanBe() {
        // Unflushed rows count in full, though the history's are compressed.
        if (meter.space().unflushedBytes() > STEP_BYTES / 4) {
            flush.run();
        }
        var _ = reclaimer.makeRoom(() -> false);
        meter.measure();
    }
}
