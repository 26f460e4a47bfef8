package io.landfall.client;

import io.grpc.Status;
import io.landfall.api.PartialEvent;
import io.landfall.api.PartialFeedRequest;
import io.landfall.api.PartialFeedResponse;
import io.landfall.api.Reason;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;

/**
 * One call of {@code repairs}. It keeps no place and takes no lock, since the ledger lets one repair land. Retries have
 * a pool of their own, so partials that keep failing, however slowly, delay no new one. A slow repair gives up its place
 * in its pool, so those that hang cannot fill it.
 */
final class Repairs {
    private static final int AT_ONCE = 8;
    private static final long SLOW_SECONDS = 2;
    private static final long LONGEST_PAUSE_SECONDS = 300;

    private final Landfall landfall;
    private final Map<String, BiConsumer<Tx, Outcome.Partial>> byLabel;
    private final ScheduledExecutorService firstTries = newPool();
    private final ScheduledExecutorService retries = newPool();
    private final ExecutorService running = Executors.newCachedThreadPool(Repairs::newThread);

    Repairs(Landfall landfall, Map<String, BiConsumer<Tx, Outcome.Partial>> byLabel) {
        if (byLabel.isEmpty()) {
            throw new IllegalArgumentException("Give a function for at least one label.");
        }
        this.landfall = landfall;
        this.byLabel = Map.copyOf(byLabel);
    }

    void run() {
        var request = PartialFeedRequest.newBuilder().setOnlyOpen(true).setWait(Landfall.FOLLOW_WAIT);
        try {
            Workers.untilClosed(landfall, () -> follow(request));
        } finally {
            firstTries.shutdownNow();
            retries.shutdownNow();
            running.shutdownNow();
        }
    }

    private void follow(PartialFeedRequest.Builder request) {
        PartialFeedResponse page;
        try {
            page = landfall.page(AsyncLandfall::partialFeed, request.build());
        } catch (LandfallException e) {
            // A restored cluster takes no cursor of the old one, and may have reopened partials.
            boolean refusesCursor = e.code() == Status.Code.INVALID_ARGUMENT || e.code() == Status.Code.OUT_OF_RANGE;
            if (!refusesCursor || request.getCursor().isEmpty()) {
                throw e;
            }
            request.clearCursor();
            return;
        }
        for (PartialEvent event : page.getEventsList()) {
            var partial = new Outcome.Partial(event.getPartial());
            BiConsumer<Tx, Outcome.Partial> function = byLabel.get(partial.label());
            if (function != null) {
                firstTries.execute(() -> start(partial, function, 1));
            }
        }
        request.setCursor(page.getCursor());
    }

    private void start(Outcome.Partial partial, BiConsumer<Tx, Outcome.Partial> function, long pauseSeconds) {
        try {
            running.submit(() -> repair(partial, function, pauseSeconds)).get(SLOW_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException | InterruptedException | RejectedExecutionException | TimeoutException unused) {
            // A repair reports its own failure, and a slow one goes on. The other two mean that the loop has ended.
        }
    }

    private void repair(Outcome.Partial partial, BiConsumer<Tx, Outcome.Partial> function, long pauseSeconds) {
        String failure;
        Throwable thrown = null;
        try {
            Outcome outcome = landfall.repair(partial, tx -> {
                tx.atomic();
                function.accept(tx, partial);
            });
            if (outcome instanceof Outcome.Lost lost && lost.gaveUp()) {
                Workers.warn("The partial '" + partial.id() + "' is left open: " + lost.message(), null);
                return;
            }
            if (outcome instanceof Outcome.Lost lost
                    ? lost.reason() == Reason.PARTIAL_CLOSED
                    : !(outcome instanceof Outcome.Pending)) {
                return;
            }
            failure = outcome.message();
        } catch (Throwable e) {
            // The pool would swallow it.
            failure = e.toString();
            thrown = e;
        }
        if (!landfall.isClosed() && !retries.isShutdown()) {
            Workers.warn("The repair of '" + partial.id() + "' will be tried again: " + failure, thrown);
            long next = Math.min(2 * pauseSeconds, LONGEST_PAUSE_SECONDS);
            var unused = retries.schedule(() -> start(partial, function, next), pauseSeconds, TimeUnit.SECONDS);
        }
    }

    private static ScheduledExecutorService newPool() {
        return new ScheduledThreadPoolExecutor(AT_ONCE, Repairs::newThread, new ThreadPoolExecutor.DiscardPolicy());
    }

    private static Thread newThread(Runnable task) {
        Thread thread = new Thread(task, "landfall-repairs");
        thread.setDaemon(true);
        return thread;
    }
}
