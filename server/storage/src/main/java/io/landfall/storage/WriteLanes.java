package io.landfall.storage;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The threads that write. A group always writes in the same lane, which keeps its writes in order. If one of them
/// must wait, the group's later ones queue behind it, and the lane goes on with other groups.
final class WriteLanes {
    /// One group's writes, from when one is held until all that have queued behind it are over.
    private static final class Line {
        final Deque<Runnable> queued = new ArrayDeque<>();
        byte[] neededFrom = {};

        @Nullable
        RowCopies awaited;
    }

    /// Only its thread uses the rest.
    private static final class Lane {
        final StoreWorkers thread = new StoreWorkers("write", 1);
        final Map<Integer, Line> lines = new HashMap<>();
        PendingWrite pending = new PendingWrite();
    }

    private final List<Lane> lanes = Stream.generate(Lane::new).limit(4).toList();

    List<StoreWorkers> threads() {
        return lanes.stream().map(lane -> lane.thread).toList();
    }

    private Lane laneOf(int group) {
        return lanes.get(Math.floorMod(group, lanes.size()));
    }

    /// Its tasks never run during one of the group's writes, but may pass one that waits.
    Executor threadOf(int group) {
        return laneOf(group).thread;
    }

    /// Its tasks run after all of the group's earlier writes. They must not throw.
    Executor inOrder(int group) {
        Lane lane = laneOf(group);
        return task -> lane.thread.execute(() -> {
            if (!lane.lines.isEmpty() && lane.lines.get(group) instanceof Line line) {
                line.queued.add(task);
            } else {
                task.run();
            }
        });
    }

    /// Call in the group's lane.
    PendingWrite beginWrite(int group) {
        PendingWrite write = laneOf(group).pending;
        write.clear();
        return write;
    }

    /// Leaves the write that was begun last to the caller, and runs no later one of its group until [#release]. Call
    /// in its lane.
    void hold(RowCopies copies) {
        Lane lane = laneOf(copies.group());
        lane.pending = new PendingWrite();
        Line line = lane.lines.computeIfAbsent(copies.group(), _ -> new Line());
        line.awaited = copies;
        copies.skipBelow(line.neededFrom);
    }

    /// Runs the rest of the write that was held, and then those behind it.
    CompletableFuture<Void> release(int group, Runnable rest) {
        Lane lane = laneOf(group);
        return CompletableFuture.runAsync(
                () -> {
                    rest.run();
                    if (lane.lines.get(group) instanceof Line line) {
                        line.awaited = null;
                        while (line.awaited == null && line.queued.poll() instanceof Runnable next) {
                            next.run();
                        }
                        if (line.awaited == null) {
                            lane.lines.remove(group);
                        }
                    }
                },
                lane.thread);
    }

    /// See [Store#skipCopiesBelow].
    void skipCopiesBelow(int group, byte[] historyKey) {
        Lane lane = laneOf(group);
        lane.thread.execute(() -> {
            if (lane.lines.get(group) instanceof Line line && Arrays.compareUnsigned(historyKey, line.neededFrom) > 0) {
                line.neededFrom = historyKey;
                if (line.awaited != null) {
                    line.awaited.skipBelow(historyKey);
                }
            }
        });
    }
}
