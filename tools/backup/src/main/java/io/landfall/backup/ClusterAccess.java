package io.landfall.backup;

import io.landfall.api.BackupCatalog;
import io.landfall.api.BackupRequest;
import io.landfall.api.BackupResponse;
import io.landfall.api.Retention;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// The cluster, as a backup or a restore calls it. Each call blocks, and is sent again until it is answered or its time
/// is up. Any thread may call.
public interface ClusterAccess {
    /// Throws [BackupException.FellBehind] for `OUT_OF_RANGE`.
    BackupResponse step(BackupRequest.Builder request);

    /// Sends it only once, and is empty unless it soon succeeds.
    Optional<BackupResponse> tryStep(BackupRequest.Builder request);

    void retain(Retention retention);

    void revoke(String tokenId);

    /// Runs the calls that may overlap.
    Executor executor();

    void sleep(Duration time);

    default BackupCatalog describe() {
        return step(BackupRequest.newBuilder().setDescribe(true)).getCatalog();
    }

    /// Runs the task for each of the groups, several at a time, and returns once none is running.
    default void forEach(IntStream groups, int atOnce, IntConsumer task) {
        Queue<Integer> left = new ConcurrentLinkedQueue<>(groups.boxed().toList());
        Runnable worker = () -> {
            try {
                for (Integer group = left.poll(); group != null; group = left.poll()) {
                    task.accept(group);
                }
            } finally {
                left.clear();
            }
        };
        await(CompletableFuture.allOf(Stream.generate(() -> CompletableFuture.runAsync(worker, executor()))
                .limit(Math.min(atOnce, left.size()))
                .toArray(CompletableFuture<?>[]::new)));
    }

    /// Throws what the work threw.
    static void await(CompletableFuture<?> work) {
        try {
            work.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
