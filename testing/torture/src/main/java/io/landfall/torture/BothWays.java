package io.landfall.torture;

import io.landfall.api.NodeStatus;
import io.landfall.local.NodeJvm;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Counts the transactions that were fused and those that took two rounds, over all of the nodes' runs. A torture with
/// convoys in which either was rare has tested only half of the protocol.
final class BothWays implements AutoCloseable {
    private static final List<String> WAYS = List.of("fused", "unfused");
    private static final List<String> ALSO_SHOWN = List.of("convoy", "convoy_inherited", "share_discarded");
    private static final int POLL_MILLIS = 300;
    private static final int FEWEST = 100;

    private record Counter(int node, String name) {}

    private final Run run;
    private final boolean gathers;
    private final Crowd crowd = new Crowd();
    private final Map<Counter, Long> lastSeen = new HashMap<>();
    private final Map<String, Long> totals = new HashMap<>();
    private volatile boolean isOver;

    /// @param gathers whether the cluster should. If so, this returns only once both ways are in use
    BothWays(Run run, boolean gathers) {
        this.run = run;
        this.gathers = gathers;
        crowd.start(() -> {
            while (!isOver) {
                run.watch().statuses().forEach(this::add);
                Crowd.sleepMillis(POLL_MILLIS);
            }
        });
        if (gathers) {
            try (var _ = Traffic.start(run.plan().rate() / 3 + 1, run.splitRandom(), new MixedClients(run, "first"))) {
                var _ = run.await(() -> WAYS.stream().allMatch(way -> total(way) >= FEWEST));
            }
        }
    }

    /// A cell is gathered only on a node with two loops or more.
    static String[] loopsToGather(int nodes) {
        return new String[] {
            "--loops", Integer.toString(Math.max(2, NodeJvm.onThisMachine(nodes).loopsForConvoys()))
        };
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

    long fused() {
        return total("fused");
    }

    private synchronized long total(String name) {
        return totals.getOrDefault(name, 0L);
    }

    @Override
    public void close() {
        isOver = true;
        crowd.close();
        totals.forEach(run::count);
        if (!gathers) {
            return;
        }
        var bothWays = run.promise("both-ways", "Transactions were fused, and others took two rounds.");
        for (String way : WAYS) {
            long count = totals.getOrDefault(way, 0L);
            bothWays.require(count >= FEWEST, "only %s transactions were %s", count, way);
        }
    }
}
