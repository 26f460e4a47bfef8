package io.landfall.torture;

import static io.landfall.torture.Requests.insert;
import static io.landfall.torture.Requests.submit;

import io.landfall.api.Faults;
import io.landfall.api.NodeStatus;
import io.landfall.api.Transaction;
import io.landfall.checker.Findings;
import io.landfall.local.Health;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/// Two nodes at a time go on answering and make no progress. The other three must serve, and `status` must count only
/// those.
final class SickNodes {
    private enum Ailment {
        HUNG_LOG,
        HUNG_STORE,
        /// It hears its peers, and can send them nothing.
        MUTE,
        DEAD
    }

    private static final List<List<Ailment>> PAIRS = List.of(
            List.of(Ailment.HUNG_LOG, Ailment.MUTE),
            List.of(Ailment.HUNG_STORE, Ailment.DEAD),
            List.of(Ailment.HUNG_LOG, Ailment.HUNG_STORE),
            List.of(Ailment.HUNG_STORE, Ailment.MUTE),
            List.of(Ailment.HUNG_LOG, Ailment.DEAD));

    private final Run run;
    private final Nodes nodes;
    private final RandomGenerator random;
    private final Findings goesOn;
    private final Findings statusIsHonest;
    private final AtomicLong probes = new AtomicLong();

    SickNodes(Run run, Nodes nodes) {
        this.run = run;
        this.nodes = nodes;
        random = run.splitRandom();
        goesOn = run.promise("goes-on", "Three sound nodes serve every collection, whatever ails the other two.");
        statusIsHonest = run.promise("honest-status", "Status counts the sound nodes, and no others.");
    }

    /// The first two pairs have every ailment, so they are played however short the plan is.
    void play() {
        try (var _ = Traffic.start(run.plan().rate(), run.splitRandom(), new MixedClients(run))) {
            long endNanos = run.recorder().nowNanos() + run.plan().length().toNanos();
            requireTolerated(2);
            for (int round = 0; round < 2 || run.recorder().nowNanos() < endNanos; round++) {
                endure(PAIRS.get(round % PAIRS.size()));
                requireTolerated(2);
            }
            new SlowNodes(run, nodes).play(random);
        }
    }

    private void endure(List<Ailment> ailments) {
        List<Integer> order = nodes.shuffled(random);
        for (int i = 0; i < ailments.size(); i++) {
            strike(ailments.get(i), order.get(i));
        }
        requireTolerated(0);
        Crowd.forEach(order.subList(ailments.size(), order.size()), this::requireCommitsThrough);
        for (int i = 0; i < ailments.size(); i++) {
            requireShown(ailments.get(i), order.get(i));
        }
        Health health = run.watch().health();
        statusIsHonest.require(health.failuresTolerated() == 0, "with %s it counts too many again", ailments);
        run.note("end of " + ailments);
        nodes.heal();
    }

    private void strike(Ailment ailment, int node) {
        run.count("fault_" + ailment.name().toLowerCase(Locale.ROOT), 1);
        String what = ailment + " on " + node;
        switch (ailment) {
            case HUNG_LOG ->
                nodes.inject(
                        ailment,
                        what,
                        Map.of(node, Faults.newBuilder().setHangLog(true).build()));
            case HUNG_STORE ->
                nodes.inject(
                        ailment,
                        what,
                        Map.of(node, Faults.newBuilder().setHangStore(true).build()));
            case MUTE -> nodes.inject(ailment, what, NetworkFaults.cut(nodes.all(), (from, _) -> from == node));
            case DEAD -> nodes.kill(List.of(node));
        }
    }

    private void requireTolerated(int failures) {
        boolean said = run.await(() -> {
            Health health = run.watch().health();
            return health.isServing() && health.failuresTolerated() == failures;
        });
        statusIsHonest.require(
                said,
                "it never said that it can take %s failures: %s",
                failures,
                run.watch().describe());
    }

    private void requireShown(Ailment ailment, int node) {
        boolean shown = run.await(() -> switch (ailment) {
            case HUNG_LOG, HUNG_STORE -> run.watch().health().stalled().contains(node);
            case MUTE ->
                run.watch().statuses().stream()
                        .anyMatch(status ->
                                status.getSelf().getId() == node && status.getState() == NodeStatus.State.WAITING);
            case DEAD -> true;
        });
        statusIsHonest.require(shown, "it does not show %s on node %s", ailment, node);
    }

    private void requireCommitsThrough(int node) {
        Crowd.forEach(run.collections(), collection -> {
            boolean committed = run.await(() -> {
                String id = run.name() + "-probe-" + probes.incrementAndGet();
                Transaction probe = Transaction.newBuilder()
                        .setId(id)
                        .addParts(insert(collection, "probe/" + id, id))
                        .build();
                return Requests.committed(run.recorder().ask(node, submit(probe)));
            });
            goesOn.require(committed, "%s takes no write through node %s", collection, node);
        });
    }
}
