package io.landfall.torture;

import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.local.ClusterException;
import io.landfall.local.LocalCluster;
import io.landfall.local.Poll;
import io.landfall.torture.TortureNemesis.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// Grows, shrinks and renews a cluster with the commands of the manual, and does nothing that the manual forbids.
final class TortureOperator {
    /// How many nodes join or are drained together while the founders are replaced.
    private static final int BATCH = 5;
    /// A local cluster has ports for 99 machines. In a long run, retired ones are used again before those run out.
    private static final int MOST_MACHINES = 70;

    private final Run run;
    private final Nodes nodes;
    private final LocalCluster cluster;
    private final Placement placement;
    private final RetiredMachines retired;
    private final Commands commands;
    private final RandomGenerator random;
    private final Set<Integer> founders = ConcurrentHashMap.newKeySet();
    private final int usualSize;

    TortureOperator(Run run, Nodes nodes, Placement placement, RetiredMachines retired, RandomGenerator random) {
        this.run = run;
        this.nodes = nodes;
        this.placement = placement;
        this.retired = retired;
        this.random = random;
        cluster = nodes.cluster();
        commands = new Commands(run, nodes);
        founders.addAll(nodes.all());
        usualSize = founders.size();
    }

    List<Fault> changesOfMembership() {
        return List.of(
                new Fault("join", () -> join(random.nextInt(1, 3))),
                new Fault("drain", () -> drain(pickLeavers(random.nextInt(1, 3)))),
                new Fault("drain_a_dead_node", this::drainADeadNode),
                new Fault("replace", this::replace));
    }

    List<Fault> all() {
        var all = new ArrayList<>(changesOfMembership());
        all.add(new Fault("cancelled_drain", this::cancelADrain));
        all.add(new Fault("unreported_death", this::leaveADeathUnreported));
        all.add(new Fault("retired_machine_joins_anew", this::joinARetiredMachine));
        all.add(new Fault("repeated_init", this::repeatInit));
        all.add(new Fault("retention", this::setRetention));
        return all;
    }

    /// Gives the accident a way to set groups moving, by a join or by a drain. That returns once some are on their way.
    void moveGroupsDuring(Consumer<Runnable> accident) {
        if (random.nextBoolean()) {
            accident.accept(() -> {
                join(random.nextInt(1, 3));
                awaitMoves();
            });
        } else {
            List<Integer> leaver = pickLeavers(1);
            accident.accept(() -> {
                beginToDrain(leaver.getFirst());
                awaitMoves();
            });
            drain(leaver);
        }
    }

    /// A node that joins or leaves may have no share of so few groups, so this gives up after a while.
    private void awaitMoves() {
        var _ = Poll.until(Duration.ofSeconds(10), placement::isAnyGroupMoving);
        Crowd.sleepMillis(random.nextInt(1500));
    }

    /// Drains nodes that are down and will not come back.
    void giveUp(List<Integer> dead) {
        dead.forEach(nodes::killForGood);
        join(Lifetime.MIN_NODES - nodes.all().size());
        drain(dead);
    }

    void replaceEveryFounder() {
        while (!founders.isEmpty()) {
            int count = Math.min(BATCH, founders.size());
            join(Math.clamp(usualSize + count - nodes.all().size(), 0, count));
            drain(pickLeavers(count));
        }
        run.note("no founder is left");
    }

    /// Founders leave first. Nodes join beforehand if fewer than five would stay.
    private List<Integer> pickLeavers(int count) {
        join(Lifetime.MIN_NODES + count - nodes.all().size());
        return nodes.shuffled(random).stream()
                .sorted(Comparator.comparing(node -> !founders.contains(node)))
                .limit(count)
                .toList();
    }

    private void join(int count) {
        join(IntStream.range(0, count).mapToObj(_ -> emptyMachine()).toList());
    }

    private void join(List<Integer> machines) {
        List<String> options = List.of(
                "--join",
                nodes.shuffled(random).stream()
                        .limit(3)
                        .map(node -> cluster.node(node).api())
                        .collect(Collectors.joining(",")));
        Crowd.forEach(machines, machine -> {
            run.note("start machine " + machine + " with --join");
            cluster.launchWith(machine, options);
            enrol(machine, options);
        });
        retired.connectClients();
    }

    private int emptyMachine() {
        return cluster.nodes().size() < MOST_MACHINES
                ? cluster.addSpare()
                : retired.takeOneEmpty(random).orElseGet(cluster::addSpare);
    }

    private void enrol(int machine, List<String> options) {
        if (!run.await(() -> cluster.status(machine)
                .filter(status -> status.getState() != NodeStatus.State.EMPTY)
                .isPresent())) {
            cluster.requireRunning(machine);
            throw new ClusterException(
                    "machine " + machine + " did not join: " + run.watch().describe());
        }
        nodes.enrol(machine, options);
        run.note("machine " + machine + " is node " + id(machine));
    }

    private void joinARetiredMachine() {
        retired.takeOneEmpty(random).ifPresent(machine -> join(List.of(machine)));
    }

    private void drain(List<Integer> leavers) {
        if (random.nextInt(3) == 0) {
            beginToDrain(leavers.getFirst());
        }
        Crowd.forEach(leavers, node -> require(commands.repeat("drain", id(node), "--force")));
        leavers.forEach(this::retire);
    }

    private void beginToDrain(int node) {
        var _ = commands.runUntil(() -> isLeaving(node), "drain", id(node), "--force");
    }

    /// A drain may finish before it can be cancelled, and then the node goes after all.
    private void cancelADrain() {
        int node = pickLeavers(1).getFirst();
        beginToDrain(node);
        Commands.Result cancel = commands.run("drain", id(node), "--cancel");
        if (!cancel.succeeded() && cancel.output().contains("is retired for good")) {
            // A retired node never serves again, so the cluster cannot settle while it is counted.
            drain(List.of(node));
            placement.awaitSettled();
            return;
        }
        placement.awaitSettled();
        if (isLeaving(node)) {
            drain(List.of(node));
        }
    }

    private boolean isLeaving(int node) {
        return placement
                .recordOf(node)
                .filter(known -> known.getDraining() || known.getRetired())
                .isPresent();
    }

    private void drainADeadNode() {
        List<Integer> dead = pickLeavers(random.nextInt(1, 3));
        placement.awaitFullStrength();
        giveUp(dead);
    }

    private void replace() {
        int dead = nodes.shuffled(random).stream()
                .min(Comparator.comparing(node -> !founders.contains(node)))
                .orElseThrow();
        placement.awaitFullStrength();
        nodes.killForGood(dead);
        int fresh = emptyMachine();
        cluster.start(fresh);
        require(commands.repeat("replace", id(dead), cluster.node(fresh).api()));
        enrol(fresh, List.of());
        retire(dead);
    }

    /// Others take the node's groups with nobody's help. Then it either comes back, or is drained.
    private void leaveADeathUnreported() {
        int node = pickLeavers(1).getFirst();
        placement.awaitFullStrength();
        nodes.kill(List.of(node));
        if (!run.await(
                () -> placement.recordOf(node).filter(NodeInfo::getAbsent).isPresent())) {
            throw new ClusterException(
                    "node " + id(node) + " was never given up: " + run.watch().describe());
        }
        TortureNemesis.letItLast(random);
        if (random.nextBoolean()) {
            nodes.restart();
        } else {
            giveUp(List.of(node));
        }
    }

    private void repeatInit() {
        Commands.Result result = commands.run("init", "--cluster-id", cluster.id(), "--wait", 10);
        if (result.output().contains("Formed a new cluster")) {
            throw new ClusterException("init formed the cluster a second time");
        }
    }

    /// Changes are kept for longer than any fault can hold up the clients that follow them.
    private void setRetention() {
        String outcomes = List.of("10s", "30s", "forever").get(random.nextInt(3));
        require(commands.repeat("retention", "--outcomes", outcomes, "--changes", "45s"));
    }

    private void retire(int node) {
        nodes.killForGood(node);
        cluster.retire(node);
        founders.remove(node);
        retired.add(node);
    }

    private int id(int node) {
        return cluster.node(node).id();
    }

    private void require(Commands.Result result) {
        if (!result.succeeded()) {
            throw new ClusterException("a command did not succeed (" + result.lastLine() + "): "
                    + run.watch().describe());
        }
    }
}
