package io.landfall.server.budget;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Runs one query at a time however many callers want its result, so that a flood of them costs the loops little.
/// A caller shares only a query that starts after its call, so no result is older than the question.
public final class Coalescer<T> {
    private final Supplier<CompletableFuture<T>> query;
    private boolean running;
    private @Nullable CompletableFuture<T> next;

    public Coalescer(Supplier<CompletableFuture<T>> query) {
        this.query = query;
    }

    public CompletableFuture<T> get() {
        CompletableFuture<T> result;
        synchronized (this) {
            result = next == null ? new CompletableFuture<>() : next;
            if (running) {
                next = result;
                return result.copy();
            }
            running = true;
        }
        run(result);
        return result;
    }

    private void run(CompletableFuture<T> result) {
        var _ = CompletableFuture.completedFuture(query)
                .thenCompose(Supplier::get)
                .whenComplete((found, failure) -> {
                    CompletableFuture<T> following;
                    synchronized (this) {
                        following = next;
                        next = null;
                        running = following != null;
                    }
                    var _ = failure == null ? result.complete(found) : result.completeExceptionally(failure);
                    if (following != null) {
                        run(following);
                    }
                });
    }
}
