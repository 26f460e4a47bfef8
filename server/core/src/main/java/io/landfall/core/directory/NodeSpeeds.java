package io.landfall.core.directory;

import java.util.HashMap;
import java.util.Map;

/// How much each node should lead, compared with one that has time to spare.
///
/// Machines differ, and a virtual one may get only half of its cores. So a node that is nearly full, and clearly
/// busier than the others that lead in its cell, is taken to be slower. It regains its share only slowly.
final class NodeSpeeds {
    private static final int NEARLY_FULL_PERCENT = 70;
    private static final int AT_EASE_PERCENT = 50;
    private static final double CLEARLY_BUSIER = 1.15;
    private static final double SLOWEST = 0.4;

    /// At one weighing.
    private static final double LOSS = 0.1;

    private static final double GAIN = 0.005;

    private final Map<Integer, Double> speeds = new HashMap<>();

    /// Call at each weighing. Returns whether it has slowed any.
    ///
    /// @param busyPercents of the nodes that share one load
    boolean weigh(Map<Integer, Integer> busyPercents) {
        double mean = busyPercents.values().stream()
                .mapToInt(Integer::intValue)
                .average()
                .orElse(0);
        boolean slowed = false;
        for (var node : busyPercents.entrySet()) {
            double speed = of(node.getKey());
            if (node.getValue() > Math.max(NEARLY_FULL_PERCENT, CLEARLY_BUSIER * mean)) {
                speeds.put(node.getKey(), Math.max(SLOWEST, speed - LOSS));
                slowed |= speed > SLOWEST;
            } else if (node.getValue() < Math.max(AT_EASE_PERCENT, mean / CLEARLY_BUSIER)) {
                speeds.put(node.getKey(), Math.min(1, speed + GAIN));
            }
        }
        return slowed;
    }

    double of(int node) {
        return speeds.getOrDefault(node, 1.0);
    }
}
