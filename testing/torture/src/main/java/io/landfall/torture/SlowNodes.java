package io.landfall.torture;

import io.landfall.api.Faults;
import io.landfall.checker.Findings;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/// One node after another works, but far more slowly than its peers. They must shun it. Each ailment is severe, so that
/// it stands out on a busy machine too.
final class SlowNodes {
    private enum Ailment {
        LOSSY,
        SLOW_LOG,
        LATE,
        SHORT_OF_CPU
    }

    private final Run run;
    private final Nodes nodes;
    private final Findings isShunned;

    SlowNodes(Run run, Nodes nodes) {
        this.run = run;
        this.nodes = nodes;
        isShunned = run.promise("shunned", "A slow node says that it is shunned, and gives up all that it leads.");
    }

    void play(RandomGenerator random) {
        List<Integer> order = nodes.shuffled(random);
        for (Ailment ailment : Ailment.values()) {
            int node = order.get(ailment.ordinal());
            run.count("fault_" + ailment.name().toLowerCase(Locale.ROOT), 1);
            nodes.inject(this, ailment + " on " + node, faults(ailment, node));
            BooleanSupplier hasGivenUp = () -> run.watch().statuses().stream()
                    .anyMatch(status -> status.getSelf().getId() == node
                            && !status.getShunned().isEmpty()
                            && status.getGroupsLed() == 0);
            boolean shown = run.await(() -> {
                if (ailment == Ailment.SHORT_OF_CPU) {
                    starve(node);
                }
                return hasGivenUp.getAsBoolean();
            });
            isShunned.require(
                    shown,
                    "not with %s on node %s: %s",
                    ailment,
                    node,
                    run.watch().describe());
        }
        nodes.inject(this, "end of the slow nodes", Map.of());
    }

    private Map<Integer, Faults> faults(Ailment ailment, int node) {
        return switch (ailment) {
            case LOSSY ->
                NetworkFaults.links(
                        nodes.all(),
                        (from, _) -> from == node,
                        () -> Faults.Link.newBuilder().setLossPercent(10));
            case LATE ->
                NetworkFaults.links(
                        nodes.all(),
                        (from, _) -> from == node,
                        () -> Faults.Link.newBuilder().setDelayMillis(300));
            case SLOW_LOG ->
                Map.of(node, Faults.newBuilder().setSlowLogMillis(1000).build());
            case SHORT_OF_CPU -> Map.of();
        };
    }

    /// It runs only for the moment that it takes to pause it again.
    private void starve(int node) {
        for (int turn = 0; turn < 8; turn++) {
            nodes.pause(List.of(node));
            Crowd.sleepMillis(300);
            nodes.resume();
        }
    }
}
