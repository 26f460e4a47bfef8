package io.landfall.core.directory;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.runtime.Metric;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/// Keeps moves by load from flapping. A reason must be seen at several weighings in a row, and a group that was
/// moved for its load then stays put for a long while.
final class MoveHysteresis {
    private static final int WEIGHINGS_IN_A_ROW = 4;
    private static final int WEIGHINGS_BEFORE_A_COPY = 24;
    private static final int WEIGHINGS_AT_REST = 60;

    private final double leastLoad;
    private final Consumer<Metric> metrics;
    private final Map<Integer, Long> movedAt = new HashMap<>();
    private Map<String, Integer> streaksBefore = Map.of();
    private Map<String, Integer> streaks = new HashMap<>();
    private long weighing;

    MoveHysteresis(double leastLoad, Consumer<Metric> metrics) {
        this.metrics = metrics;
        this.leastLoad = leastLoad;
    }

    boolean isBusy(double nodeLoad) {
        return nodeLoad >= leastLoad;
    }

    /// Whether a group with this load can move without changing much how busy any node is.
    boolean isQuiet(double groupLoad) {
        return groupLoad < Math.min(leastLoad, BalancingSettings.defaults().leastLoad()) / 10;
    }

    void nextWeighing() {
        weighing++;
        streaksBefore = streaks;
        streaks = new HashMap<>();
        movedAt.values().removeIf(at -> weighing - at > WEIGHINGS_AT_REST);
    }

    /// Notes that there is this reason to move now, and says whether there has been for long enough.
    boolean hasLasted(String reason) {
        return hasLasted(reason, WEIGHINGS_IN_A_ROW);
    }

    boolean hasLastedForACopy(String reason) {
        return hasLasted(reason, WEIGHINGS_BEFORE_A_COPY);
    }

    /// For a reason that does not come and go as load does, and need only be seen twice.
    boolean isConfirmed(String reason) {
        return hasLasted(reason, 2);
    }

    private boolean hasLasted(String reason, int weighings) {
        int streak = streaksBefore.getOrDefault(reason, 0) + 1;
        streaks.put(reason, streak % weighings);
        return streak >= weighings;
    }

    boolean mayMove(Group group) {
        return !movedAt.containsKey(group.id());
    }

    void moved(Group group) {
        metrics.accept(Metric.MOVED_FOR_LOAD);
        movedAt.put(group.id(), weighing);
    }

    void movedForBytes(Group group) {
        metrics.accept(Metric.MOVED_FOR_BYTES);
        movedAt.put(group.id(), weighing);
    }
}
