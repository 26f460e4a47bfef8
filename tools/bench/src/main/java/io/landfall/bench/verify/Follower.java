package io.landfall.bench.verify;

import io.landfall.api.Change;
import io.landfall.client.LandfallException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Passes on one collection's changes from one source, each once and in the order given, until it is stopped.
final class Follower {
    private final CollectionSource source;
    private final String collection;
    private final Consumer<Change> visitor;
    private long revision;
    private @Nullable String failure;
    private volatile boolean isStopped;

    Follower(CollectionSource source, String collection, long after, Consumer<Change> visitor) {
        this.source = source;
        this.collection = collection;
        this.revision = after;
        this.visitor = visitor;
    }

    /// The pauses are drawn, or every follower would ask at the same moment.
    void start(Duration longestPause) {
        long nanos = longestPause.toNanos();
        Thread.startVirtualThread(() -> {
            while (!isStopped) {
                LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(nanos / 2, nanos));
                catchUp();
            }
        });
    }

    /// After any refusal but that of a retention, the next call goes on where this one ended.
    synchronized void catchUp() {
        if (isStopped) {
            return;
        }
        try {
            source.forEachChange(collection, revision, change -> {
                visitor.accept(change);
                revision = change.getRevision();
            });
        } catch (LandfallException e) {
            if (e.prunedThrough().isPresent()) {
                fail("those after revision " + revision + " were pruned first");
            }
        } catch (UncheckedIOException e) {
            fail(e.getMessage());
        }
    }

    private void fail(@Nullable String why) {
        failure = "The changes of " + collection + " could not be followed: " + why + ".";
        stop();
    }

    /// Catches up once more, after which the visitor is left alone. Returns why it has missed changes, if it has.
    synchronized @Nullable String finish() {
        catchUp();
        stop();
        return failure;
    }

    /// Does not wait for a call that is under way.
    void stop() {
        isStopped = true;
    }

    synchronized long revision() {
        return revision;
    }
}
