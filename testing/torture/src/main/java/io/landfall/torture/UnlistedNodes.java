package io.landfall.torture;

import io.landfall.api.GroupStatus.Loss;
import io.landfall.checker.Findings;
import io.landfall.local.Health;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/// A cold start with a lost disk or a named node asks whether the cluster has other nodes. This answers, but only under
/// the manual's conditions, so that the order hides no other wait.
final class UnlistedNodes implements AutoCloseable {
    private static final int POLL_MILLIS = 2000;

    private final Run run;
    private final Nodes nodes;
    private final Crowd crowd = new Crowd();
    private final AtomicBoolean over = new AtomicBoolean();

    UnlistedNodes(Run run, Nodes nodes) {
        this.run = run;
        this.nodes = nodes;
    }

    /// Answers from now until it is closed.
    ///
    /// @param badIds the nodes that a group may rightly count as lost disks at the moment
    void answerFor(Supplier<Set<Integer>> badIds) {
        Findings hasCause =
                run.promise("asks-with-cause", "A group asks about other nodes only if it has lost a disk.");
        crowd.start(() -> answerUntilClosed(badIds, hasCause));
    }

    @Override
    public void close() {
        over.set(true);
        crowd.close();
    }

    private void answerUntilClosed(Supplier<Set<Integer>> badIds, Findings hasCause) {
        while (!over.get()) {
            // An episode may begin or end while the nodes are being asked.
            Set<Integer> spoiled = new HashSet<>(badIds.get());
            List<Health.Group> groups = run.watch().health().groups();
            spoiled.addAll(badIds.get());
            answer(groups, spoiled, hasCause);
            Crowd.sleepMillis(POLL_MILLIS);
        }
    }

    /// While the directory has a leader the wait must end by itself, so no order is given.
    private void answer(List<Health.Group> groups, Set<Integer> spoiled, Findings hasCause) {
        List<Health.Group> asking = groups.stream()
                .filter(group -> group.loss() == Loss.MAY_HAVE_MOVED)
                .toList();
        for (Health.Group group : asking) {
            hasCause.require(
                    group.waitingFor().stream().anyMatch(spoiled::contains),
                    "%s says that %s have lost data, but only the disks of %s were spoiled",
                    group.name(),
                    group.waitingFor(),
                    spoiled);
        }
        boolean directoryIsLed = groups.stream().anyMatch(group -> group.name().equals("directory/0") && group.led());
        if (!asking.isEmpty() && !directoryIsLed) {
            run.count("ruled_out_unlisted_nodes", 1);
            var _ = new Commands(run, nodes).run("proceed-without", "--unlisted", "--wait", 1);
        }
    }
}
