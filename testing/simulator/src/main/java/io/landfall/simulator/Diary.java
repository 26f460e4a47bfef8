package io.landfall.simulator;

import com.google.protobuf.TextFormat;
import io.landfall.checker.History;
import io.landfall.checker.Operation;
import io.landfall.simulator.world.World;
import java.io.PrintStream;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// All that a run records: the history for the checker, and counts of what happened. It can also narrate.
final class Diary {
    final History.Builder history;
    final Map<String, Long> counts = new TreeMap<>();
    private final World world;
    private final @Nullable PrintStream narration;

    Diary(World world, History.Builder history, @Nullable PrintStream narration) {
        this.world = world;
        this.history = history;
        this.narration = narration;
    }

    void count(String name) {
        counts.merge(name, 1L, Long::sum);
    }

    void note(String text) {
        history.note(world.nowNanos(), text);
        narrate("== " + text);
    }

    void add(Operation operation) {
        history.add(operation);
        if (narration != null) {
            narrate("node %d since %.4f: %s -> %s"
                    .formatted(
                            operation.node(),
                            operation.startNanos() / 1e9,
                            TextFormat.shortDebugString(operation.call()),
                            TextFormat.shortDebugString(operation.heard())));
        }
    }

    private void narrate(String text) {
        if (narration != null) {
            narration.printf("%9.4f %s%n", world.nowNanos() / 1e9, text);
        }
    }
}
