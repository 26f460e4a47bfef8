package io.landfall.torture;

import static java.util.stream.Collectors.joining;

import io.landfall.api.NodeStatus;
import io.landfall.checker.Findings;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/// Runs `landfall resume` with every node, as the manual's timer does. It also judges each request for that order, so
/// that the order hides no other wait.
final class TortureTimer implements AutoCloseable {
    private static final int POLL_MILLIS = 2000;
    private static final int FEWEST_DOUBTED = 3;

    private final Run run;
    private final Nodes nodes;
    private final Crowd crowd = new Crowd();
    private final AtomicBoolean over = new AtomicBoolean();

    TortureTimer(Run run, Nodes nodes) {
        this.run = run;
        this.nodes = nodes;
    }

    /// Runs from now until it is closed.
    ///
    /// @param badIds the nodes that a group may rightly count as lost disks at the moment
    void start(Supplier<Set<Integer>> badIds) {
        Findings hasCause = run.promise(
                "asks-with-cause", "A cluster asks for an order only if three nodes were rebooted, spoiled or named.");
        crowd.start(() -> runUntilClosed(badIds, hasCause));
    }

    @Override
    public void close() {
        over.set(true);
        crowd.close();
    }

    private void runUntilClosed(Supplier<Set<Integer>> badIds, Findings hasCause) {
        Set<Integer> doubted = new HashSet<>();
        while (!over.get()) {
            // An episode may begin or end while the nodes are being asked.
            doubted.addAll(badIds.get());
            List<NodeStatus> statuses = run.watch().statuses();
            if (statuses.stream().filter(Watch::serves).count() >= nodes.all().size()) {
                doubted.clear();
            }
            doubted.addAll(badIds.get());
            doubted.addAll(nodes.takeRebootedIds());
            // The command does nothing unless a node asks, and a process every two seconds would add to the load.
            if (statuses.stream().anyMatch(status -> status.getAwaitsOrderInRun() != 0)) {
                hasCause.require(doubted.size() >= FEWEST_DOUBTED, "it asks, but only %s are in doubt", doubted);
                String list = nodes.all().stream()
                        .map(node -> nodes.cluster().node(node).api())
                        .collect(joining(","));
                var _ = new Commands(run, nodes).run("resume", list, "--wait", 1);
            }
            Crowd.sleepMillis(POLL_MILLIS);
        }
    }
}
