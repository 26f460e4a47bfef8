package io.landfall.server.convoy;

import io.landfall.replication.loop.Loop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// One of the node's loops, as a convoy passes work between them.
final class ConvoyLoop {
    final int index;
    private final Loop loop;

    /// By the index of the loop that they go to.
    private final List<@Nullable List<Runnable>> outboxes;

    ConvoyLoop(Loop loop, int loops) {
        this.loop = loop;
        index = loop.index();
        outboxes = new ArrayList<>(Collections.nCopies(loops, null));
    }

    /// The only method that other threads may call.
    void execute(Runnable task) {
        loop.execute(task);
    }

    void schedule(long delayNanos, Runnable task) {
        loop.schedule(delayNanos, task);
    }

    void afterTurn(Runnable task) {
        loop.afterTurn(task);
    }

    /// A turn's tasks for one loop cross to it together, and run in the order of the calls.
    void send(ConvoyLoop to, Runnable task) {
        List<Runnable> outbox = outboxes.get(to.index);
        if (outbox == null) {
            List<Runnable> tasks = new ArrayList<>();
            loop.afterTurn(() -> {
                outboxes.set(to.index, null);
                to.execute(() -> tasks.forEach(Runnable::run));
            });
            outbox = tasks;
            outboxes.set(to.index, outbox);
        }
        outbox.add(task);
    }
}
