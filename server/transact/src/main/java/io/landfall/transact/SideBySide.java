package io.landfall.transact;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// The one way for a request to have several steps open at once. A request of a few bytes may stand for thousands,
/// so few are open at a time, the request is charged for those, and none begins once its client has gone.
///
/// No answer is kept here. A step that keeps any of its own first asks [Cluster#tryToKeep].
public final class SideBySide<T> {
    /// The request's share of memory is used up, or its client has gone.
    public static final class NoRoom extends RuntimeException {
        public NoRoom() {
            super("there is no room for the answer; send the same request again shortly", null, false, false);
        }
    }

    /// An open call's plan, its callbacks and its place at a gateway.
    private static final int STEP_BYTES = 2 << 10;

    private final Cluster cluster;
    private final Iterator<T> items;
    private final Function<T, CompletableFuture<?>> step;
    private final AtomicInteger lanes;
    private final long chargedBytes;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private volatile @Nullable Throwable failure;

    private SideBySide(
            Cluster cluster, List<T> items, Function<T, CompletableFuture<?>> step, int lanes, long chargedBytes) {
        this.cluster = cluster;
        this.items = items.iterator();
        this.step = step;
        this.lanes = new AtomicInteger(lanes);
        this.chargedBytes = chargedBytes;
    }

    /// Takes the step for each item, until one fails. The result, which may be a [NoRoom], comes once none is open.
    ///
    /// @param requestBytes the most that one step sends
    public static <T> CompletableFuture<Void> forEach(
            Cluster cluster, List<T> items, int mostAtOnce, long requestBytes, Function<T, CompletableFuture<?>> step) {
        int lanes = Math.clamp(items.size(), 1, mostAtOnce);
        long bytes = lanes * (STEP_BYTES + 2 * requestBytes);
        if (!cluster.tryToKeep(bytes)) {
            return CompletableFuture.failedFuture(new NoRoom());
        }
        SideBySide<T> all = new SideBySide<>(cluster, items, step, lanes, bytes);
        for (int i = 0; i < lanes; i++) {
            all.runLane();
        }
        return all.ended;
    }

    /// It loops over steps that end at once, such as refused ones, since thousands would overflow the stack.
    private void runLane() {
        for (T item; (item = next()) != null; ) {
            CompletableFuture<?> taken = CompletableFuture.completedFuture(item)
                    .thenCompose(step::apply)
                    .handle((_, thrown) -> thrown == null ? null : (failure = thrown));
            if (!taken.isDone()) {
                var _ = taken.thenRun(this::runLane);
                return;
            }
        }
        if (lanes.decrementAndGet() == 0) {
            var _ = cluster.tryToKeep(-chargedBytes);
            if (failure instanceof Throwable thrown) {
                ended.completeExceptionally(thrown);
            } else {
                ended.complete(null);
            }
        }
    }

    private synchronized @Nullable T next() {
        if (items.hasNext() && !cluster.isAwaited()) {
            failure = new NoRoom();
        }
        return failure == null && items.hasNext() ? items.next() : null;
    }
}
