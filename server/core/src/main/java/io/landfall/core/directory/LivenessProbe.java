package io.landfall.core.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;

/// Finds out whether nodes are alive now, which [NodeLiveness] notices only after three reports. A node is called by
/// telling it that the catalog has changed, and answers by fetching. Kept for one term only.
final class LivenessProbe {
    static final long PATIENCE_NANOS = MILLISECONDS.toNanos(500);

    private final IntConsumer caller;
    /// The number of each node's latest answer.
    private final Map<Integer, Long> answered = new HashMap<>();

    /// When each node was called that has yet to answer.
    private final Map<Integer, Long> calledNanos = new HashMap<>();

    private long answers;

    LivenessProbe(IntConsumer caller) {
        this.caller = caller;
    }

    void answered(int node) {
        answered.put(node, ++answers);
        calledNanos.remove(node);
    }

    /// Names this moment for [#hasAnsweredSince].
    long mark() {
        return answers;
    }

    boolean hasAnsweredSince(int node, long mark) {
        return answered.getOrDefault(node, 0L) > mark;
    }

    void call(int node, long nowNanos) {
        if (calledNanos.putIfAbsent(node, nowNanos) == null) {
            caller.accept(node);
        }
    }

    /// Whether it has answered in this term, and has left no call unanswered for long.
    boolean isPresent(int node, long nowNanos) {
        return answered.containsKey(node) && nowNanos - calledNanos.getOrDefault(node, nowNanos) < PATIENCE_NANOS;
    }
}
