package io.landfall.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The calls that wait for room in a link. Small ones go first, or an import would use up their deadlines. */
final class Unsent {
    private final Queue<Exchange> small = new ConcurrentLinkedQueue<>();
    private final Queue<Exchange> bulk = new ConcurrentLinkedQueue<>();

    /** Any thread may add. */
    void add(Exchange exchange) {
        (exchange.isBulk() ? bulk : small).add(exchange);
    }

    @Nullable
    Exchange poll() {
        Exchange next = small.poll();
        return next != null ? next : bulk.poll();
    }

    boolean isEmpty() {
        return small.isEmpty() && bulk.isEmpty();
    }

    List<Exchange> takeIf(Predicate<Exchange> test) {
        List<Exchange> taken = new ArrayList<>();
        for (Queue<Exchange> queue : List.of(small, bulk)) {
            queue.removeIf(exchange -> test.test(exchange) && taken.add(exchange));
        }
        return taken;
    }
}
