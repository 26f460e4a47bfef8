package io.landfall.torture;

import io.landfall.checker.Findings;
import io.landfall.local.LocalCluster;
import io.landfall.torture.TortureNemesis.Fault;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/// Crashes, pauses and power cuts in a cluster of any size. No disk is harmed, so nothing may be lost.
final class TortureOutages {
    private final Run run;
    private final Nodes nodes;
    private final LocalCluster cluster;
    private final Placement placement;
    private final TortureOperator operator;
    private final Findings setAside;
    private final RandomGenerator random;
    private volatile Set<Integer> namedIds = Set.of();

    TortureOutages(Run run, Nodes nodes, Placement placement, TortureOperator operator, RandomGenerator random) {
        this.run = run;
        this.nodes = nodes;
        this.placement = placement;
        this.random = random;
        this.operator = operator;
        cluster = nodes.cluster();
        setAside = run.promise(
                "set-aside", "After proceed-without only the named nodes set data aside, and they keep all of it.");
    }

    List<Fault> all() {
        return List.of(
                new Fault("crash", this::crash),
                new Fault("pause", this::pause),
                new Fault("planned_restart", this::restart),
                new Fault("power_cut_in_a_cell", this::cutPowerInACell),
                new Fault("power_cut_with_late_nodes", this::cutPowerAndProceed));
    }

    /// The nodes that the latest order has named, until the cluster is back at full strength.
    Set<Integer> namedIds() {
        return namedIds;
    }

    /// A crash or a power cut, whose victims are chosen beforehand so that it follows at once.
    void strikeAfter(Runnable prelude) {
        List<Integer> victims = someOfAGroup();
        prelude.run();
        if (random.nextBoolean()) {
            nodes.kill(victims);
        } else {
            nodes.cutPower(victims);
        }
        TortureNemesis.letItLast(random);
        nodes.restart();
    }

    private void crash() {
        nodes.kill(someOfAGroup());
        TortureNemesis.letItLast(random);
        nodes.restart();
    }

    private void pause() {
        nodes.pause(someOfAGroup());
        TortureNemesis.letItLast(random);
        nodes.resume();
    }

    private void restart() {
        nodes.stop(someOfAGroup());
        nodes.restart();
    }

    private void cutPowerInACell() {
        nodes.cutPower(someOfAGroup());
        TortureNemesis.letItLast(random);
        nodes.restart();
    }

    /// The power fails in two steps, so the nodes that are late may hold commits that the others never saw. The
    /// operator goes on without them, which loses nothing, since every disk is the one that was running.
    private void cutPowerAndProceed() {
        placement.awaitFullStrength();
        List<Integer> voters = placement.votersOfAnyGroup(random);
        List<Integer> late = voters.subList(0, random.nextInt(1, 5) == 1 ? random.nextInt(1, 3) : 3);
        List<Integer> first = voters.subList(voters.size() - 2, voters.size());
        Map<Integer, Set<Path>> before = filesSetAside();
        nodes.cutPower(first);
        Crowd.sleepMillis(random.nextInt(1000, 4000));
        nodes.cutPower(nodes.awake());
        nodes.start(nodes.all().stream().filter(node -> !late.contains(node)).toList());
        Crowd.sleepMillis(random.nextInt(1000, 5000));
        namedIds = nodes.idsOf(late);
        String ids = late.stream().map(node -> "" + cluster.node(node).id()).collect(Collectors.joining(","));
        var _ = new Commands(run, nodes).run("proceed-without", ids, "--wait", 5);
        TortureNemesis.letItLast(random);
        if (late.size() < 3 && random.nextInt(3) == 0) {
            operator.giveUp(late);
        } else {
            bringBack(late);
        }
        placement.awaitFullStrength();
        namedIds = Set.of();
        filesSetAside().forEach((node, files) -> {
            Set<Path> earlier = before.getOrDefault(node, Set.of());
            setAside.require(
                    late.contains(node) ? files.containsAll(earlier) : files.equals(earlier),
                    "without %s, node %s went from %s to %s",
                    late,
                    node,
                    earlier,
                    files);
        });
    }

    private void bringBack(List<Integer> late) {
        for (int node : late) {
            nodes.start(List.of(node));
            Crowd.sleepMillis(random.nextInt(5000));
        }
        if (random.nextBoolean()) {
            nodes.kill(late.subList(0, random.nextInt(late.size()) + 1));
            nodes.restart();
        }
    }

    private Map<Integer, Set<Path>> filesSetAside() {
        return nodes.all().stream()
                .collect(Collectors.toMap(
                        node -> node,
                        node -> Set.copyOf(Disks.filesIn(cluster.data(node).resolve("set-aside")))));
    }

    /// From one to all of a group's voters, and sometimes a node from elsewhere.
    private List<Integer> someOfAGroup() {
        List<Integer> voters = placement.votersOfAnyGroup(random);
        var some = new ArrayList<>(voters.subList(0, Math.min(voters.size(), random.nextInt(1, 6))));
        int other = nodes.shuffled(random).getFirst();
        if (!some.contains(other) && random.nextBoolean()) {
            some.add(other);
        }
        return some;
    }
}
