package io.landfall.torture;

import io.landfall.checker.Findings;
import io.landfall.local.ClusterException;
import io.landfall.torture.TortureNemesis.Fault;
import java.util.List;
import java.util.random.RandomGenerator;

/// Kills a node for good and replaces it. Half the time another node crashes while the groups move.
final class Replacements {
    private final Run run;
    private final Nodes nodes;
    private final RandomGenerator random;
    private final Findings findings;

    Replacements(Run run, Nodes nodes, RandomGenerator random) {
        this.run = run;
        this.nodes = nodes;
        this.random = random;
        findings = run.promise("replaced", "Replacing a dead node gives every group five voters again.");
    }

    List<Fault> all() {
        return List.of(
                new Fault("replacement", () -> replace(false)),
                new Fault("replacement_with_a_crash", () -> replace(true)));
    }

    private void replace(boolean withCrash) {
        List<Integer> order = nodes.shuffled(random);
        long crashMillis = random.nextInt(2000);
        int dead = order.getFirst();
        nodes.killForGood(dead);
        int fresh = nodes.cluster().addNode();
        run.note("replace " + dead + " with " + fresh);
        String failure = "";
        try (var crowd = new Crowd()) {
            if (withCrash) {
                crowd.start(() -> {
                    Crowd.sleepMillis(crashMillis);
                    nodes.kill(List.of(order.getLast()));
                    nodes.restart();
                });
            }
            var _ = nodes.cluster().replace(dead, run.plan().patience(), _ -> {});
        } catch (ClusterException e) {
            failure = String.valueOf(e.getMessage());
        }
        findings.require(failure.isEmpty(), "%s", failure);
        run.connectTo(nodes.cluster().addresses());
        run.note("the members are " + Voters.requireMembers(run, nodes, findings));
    }
}
