package io.landfall.torture;

import io.landfall.api.NodeStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Counts the transactions that were fused and those that took two rounds, over all of the nodes' runs. A torture with
/// convoys in which either was rare has tested only half of the protocol.
final class BothWays implements AutoCloseable {
    /// A cell is gathered only on a node with two loops or more.
    static final List<String> NODE_OPTIONS = List.of("--convoys", "--loops", "2");

    private static final List<String> WAYS = List.of("fused", "unfused");
    private static final List<String> ALSO_SHOWN = List.of("convoy", "convoy_inherited", "share_discarded");
    private static final int POLL_MILLIS = 300;
    private static final int FEWEST = 100;

    private record Counter(int node, String name) {}

    private final Run run;
    private final Crowd crowd = new Crowd();
    private final Map<Counter, Long> lastSeen = new HashMap<>();
    private final Map<String, Long> totals = new HashMap<>();
    private volatile boolean isOver;

    BothWays(Run run) {
        this.run = run;
        crowd.start(() -> {
            while (!isOver) {
                run.watch().statuses().forEach(this::add);
                Crowd.sleepMillis(POLL_MILLIS);
            }
        });
    }

    private synchronized void add(NodeStatus status) {
        for (List<String> names : List.of(WAYS, ALSO_SHOWN)) {
            for (String name : names) {
                long count = status.getCountersOrDefault(name, 0);
                Long before = lastSeen.put(new Counter(status.getSelf().getId(), name), count);
                // A count that has fallen is that of a new process.
                totals.merge(name, before == null || count < before ? count : count - before, Long::sum);
            }
        }
    }

    synchronized long fused() {
        return totals.getOrDefault("fused", 0L);
    }

    @Override
    public void close() {
        isOver = true;
        crowd.close();
        totals.forEach(run::count);
        var bothWays = run.promise("both-ways", "Transactions were fused, and others took two rounds.");
        for (String way : WAYS) {
            long count = totals.getOrDefault(way, 0L);
            bothWays.require(count >= FEWEST, "only %s transactions were %s", count, way);
        }
    }
}
