package io.landfall.backup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// Saves whatever answers while a backup waits for something else. A cut needs every group, but the shards that are
/// left go on confirming transactions, and a restore must know those to list them as undone.
///
/// The directory and each shard have an errand of their own, so one that is dead holds up no other. An errand's failure
/// stops no backup, whose own work meets the same fault. Only one thread may call.
final class Standby {
    /// What the errands do.
    interface Copier {
        int shards();

        long bytes();

        /// Copies all that the directory or the shard has now. Any thread may call.
        void catchUp(int group);

        /// @param unanswered the groups that have not been caught up with
        void save(Set<Integer> unanswered);
    }

    /// Longer than the time between two cuts.
    private static final Duration FIRST_WAIT = Duration.ofMillis(1500);

    private static final Duration BETWEEN_SAVES = Duration.ofSeconds(1);
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(5);

    private final Executor executor;
    private final Copier copier;
    private final Reporter reporter;
    private final Runnable whileWaiting;
    private final Map<Integer, CompletableFuture<?>> errands = new HashMap<>();
    private long bytesBeforeErrands;
    private boolean hasStopped;

    /// @param whileWaiting runs each second, and may throw to abandon the work
    Standby(Executor executor, Copier copier, Reporter reporter, Runnable whileWaiting) {
        this.executor = executor;
        this.copier = copier;
        this.reporter = reporter;
        this.whileWaiting = whileWaiting;
    }

    /// Returns once the work has ended, and throws what it threw.
    void run(Runnable work) {
        await(CompletableFuture.runAsync(work, executor), FIRST_WAIT);
    }

    <T> T get(Supplier<T> work) {
        return get(work, FIRST_WAIT);
    }

    /// @param firstWait how long the work may take before any errand starts
    <T> T get(Supplier<T> work, Duration firstWait) {
        CompletableFuture<T> done = CompletableFuture.supplyAsync(work, executor);
        await(done, firstWait);
        return done.resultNow();
    }

    private void await(CompletableFuture<?> done, Duration firstWait) {
        for (boolean hasEnded = ends(done, firstWait); !hasEnded; ) {
            whileWaiting.run();
            startErrands();
            hasEnded = ends(done, BETWEEN_SAVES);
            if (!hasEnded) {
                var _ = save();
            }
        }
        if (done.isCompletedExceptionally() && !(done.exceptionNow() instanceof BackupException)) {
            saveOnceMore();
        }
        ClusterAccess.await(done);
    }

    private void saveOnceMore() {
        startErrands();
        CompletableFuture<?> all = CompletableFuture.allOf(errands.values().toArray(CompletableFuture<?>[]::new));
        for (long bytes = copier.bytes(); !ends(all, LONGEST_SILENCE) && copier.bytes() > bytes; ) {
            bytes = copier.bytes();
            var _ = save();
        }
        if (save()) {
            Set<Integer> unanswered = unanswered();
            reporter.say("No cut can be added, but the backup has saved the latest outcomes and settings"
                    + (unanswered.isEmpty() ? "." : ", except those of " + Manifest.namesOf(unanswered) + "."));
        }
    }

    private void startErrands() {
        bytesBeforeErrands = copier.bytes();
        IntStream.rangeClosed(0, copier.shards())
                .filter(group -> !hasStopped
                        && (!errands.containsKey(group) || errands.get(group).isDone()))
                .forEach(
                        group -> errands.put(group, CompletableFuture.runAsync(() -> copier.catchUp(group), executor)));
    }

    /// Says whether it saved. It does not if nothing answers, or if what answers is another history.
    private boolean save() {
        for (CompletableFuture<?> errand : errands.values()) {
            if (errand.isCompletedExceptionally()
                    && errand.exceptionNow() instanceof BackupException.OtherHistory other) {
                stop(other);
            }
        }
        Set<Integer> unanswered = unanswered();
        if (!hasStopped && (unanswered.size() < errands.size() || copier.bytes() > bytesBeforeErrands)) {
            try {
                copier.save(unanswered);
                return true;
            } catch (BackupException failure) {
                stop(failure);
            }
        }
        return false;
    }

    private void stop(BackupException why) {
        if (!hasStopped) {
            reporter.say("Outcomes after the last cut are not being saved: " + why.getMessage());
        }
        hasStopped = true;
    }

    private Set<Integer> unanswered() {
        return errands.entrySet().stream()
                .filter(errand -> errand.getValue().state() != Future.State.SUCCESS)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private static boolean ends(CompletableFuture<?> work, Duration within) {
        try {
            var _ = Uninterruptibles.getUninterruptibly(work, within.toNanos(), NANOSECONDS);
            return true;
        } catch (ExecutionException _) {
            return true;
        } catch (TimeoutException _) {
            return false;
        }
    }
}
