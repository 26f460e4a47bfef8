package io.landfall.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Carries out a [Rotation] beside a backup's own work, which no failure of it stops. Only one thread may call.
final class Rotator implements AutoCloseable {
    private interface Deletion {
        void run() throws IOException;
    }

    /// Each try reads all the cluster's data.
    private static final Duration AFTER_A_FAILURE = Duration.ofMinutes(10);

    /// While outcomes are being saved to the old chain, the new one cannot overtake it.
    private static final Duration BEFORE_STANDING_BY = Duration.ofSeconds(5);

    private final ClusterAccess cluster;
    private final BackupFolder folder;
    private final Rotation rotation;
    private final Reporter reporter;

    private CompletableFuture<Void> deleting = CompletableFuture.completedFuture(null);
    private @Nullable NextFull next;
    private Instant failedAt = Instant.EPOCH;

    /// Doubles with each try that outlasts it. With many busy collections, every try would otherwise do so.
    private Duration beforeStandingBy = BEFORE_STANDING_BY;

    Rotator(ClusterAccess cluster, BackupFolder folder, Rotation rotation, Reporter reporter) {
        this.cluster = cluster;
        this.folder = folder;
        this.rotation = rotation;
        this.reporter = reporter;
    }

    /// Begins to delete what is too old. Call only straight after that chain has been verified.
    void prune(Chain verified) {
        delete(() -> {
            folder.store.sweep();
            rotation.prune(folder, verified, reporter);
        });
    }

    private void delete(Deletion deletion) {
        deleting = CompletableFuture.runAsync(
                () -> {
                    try {
                        deletion.run();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                cluster.executor());
    }

    /// Throws if deleting has failed.
    void finish() {
        ClusterAccess.await(deleting);
    }

    /// Call after each cut that a follower adds. Returns the chain that has replaced its own, if one has.
    Optional<Chain> afterCut(Chain chain, ChainCopier copier, Standby standby) throws IOException {
        if (deleting.isCompletedExceptionally()) {
            reporter.say("Old backups are not being deleted: "
                    + deleting.exceptionNow().getMessage());
            deleting = CompletableFuture.completedFuture(null);
        }
        Instant now = chain.last().time();
        if (next == null) {
            if (deleting.isDone()
                    && Rotation.hasPassed(AFTER_A_FAILURE, failedAt, now)
                    && rotation.isFullDue(chain, now)) {
                next = new NextFull(cluster, folder, chain, reporter);
                beforeStandingBy = BEFORE_STANDING_BY;
                reporter.say("A new full backup begins. Until it is verified, " + chain.name() + " goes on.");
            }
            return Optional.empty();
        }
        NextFull draft = next;
        if (!isReady(draft, now)) {
            return Optional.empty();
        }
        long bytes = copier.bytes();
        ChainCopier.CopiedCut cut = standby.get(draft::copyANewCut, beforeStandingBy);
        if (cut.point().cut() <= chain.last().cut() || draft.lacksACollection()) {
            return Optional.empty();
        }
        if (!copier.closeAt(bytes)) {
            beforeStandingBy = beforeStandingBy.multipliedBy(2);
            return Optional.empty();
        }
        Chain published = draft.publish(cut);
        next = null;
        reporter.say("Verified " + published + ", and it takes over.");
        prune(published);
        return Optional.of(published);
    }

    private boolean isReady(NextFull draft, Instant now) throws IOException {
        try {
            return draft.isReady();
        } catch (RuntimeException failure) {
            reporter.say("The new full backup has failed, and begins again in " + AFTER_A_FAILURE.toMinutes()
                    + " minutes: " + failure.getMessage());
            draft.close();
            next = null;
            failedAt = now;
            delete(() -> {
                folder.store.discard(draft.name());
                folder.store.sweep();
            });
            return false;
        }
    }

    /// Another backup may write to the folder after this.
    @Override
    public void close() throws IOException {
        if (next != null) {
            next.close();
        }
        var _ = deleting.exceptionally(_ -> null).join();
    }
}
