package io.landfall.torture;

import io.grpc.StatusRuntimeException;
import io.landfall.checker.Findings;
import io.landfall.local.ClusterException;
import io.landfall.torture.TortureNemesis.Fault;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;

/// Joins a sixth node, and then loses one: by a drain, or by a death that nobody reports. Another node may crash
/// while the groups move.
final class Resizings {
    private final Run run;
    private final Nodes nodes;
    private final RandomGenerator random;
    private final Findings findings;

    Resizings(Run run, Nodes nodes, RandomGenerator random) {
        this.run = run;
        this.nodes = nodes;
        this.random = random;
        findings = run.promise("resized", "After a drain or a death, every group has five living voters again.");
    }

    List<Fault> all() {
        return List.of(
                new Fault("join_and_drain", () -> joinAnd(this::drain)),
                new Fault("join_and_death", () -> joinAnd(nodes::killForGood)));
    }

    private void joinAnd(IntConsumer lose) {
        run.note("node " + nodes.cluster().join() + " has joined");
        run.connectTo(nodes.cluster().addresses());
        TortureNemesis.letItLast(random);
        List<Integer> order = nodes.shuffled(random);
        long crashMillis = random.nextInt(4000);
        try (var crowd = new Crowd()) {
            if (random.nextBoolean()) {
                crowd.start(() -> {
                    Crowd.sleepMillis(crashMillis);
                    nodes.kill(List.of(order.getLast()));
                    nodes.restart();
                });
            }
            lose.accept(order.getFirst());
        }
        nodes.cluster().retire(order.getFirst());
        run.connectTo(nodes.cluster().addresses());
        Voters.requireMembers(run, nodes, findings);
    }

    /// The network's faults can get the request refused or lost, so it is repeated as an operator would.
    private void drain(int node) {
        run.note("drain " + node);
        findings.require(
                run.await(() -> tryToDrain(node)),
                "node %d was not drained: %s",
                node,
                run.watch().describe());
        nodes.killForGood(node);
    }

    private boolean tryToDrain(int node) {
        try {
            nodes.cluster().drain(node, run.plan().patience(), _ -> {});
            return true;
        } catch (ClusterException | StatusRuntimeException e) {
            run.note(String.valueOf(e.getMessage()));
            return false;
        }
    }
}
