package io.landfall.torture;

import io.landfall.checker.Findings;
import io.landfall.local.LocalCluster;
import io.landfall.local.LocalNode;
import io.landfall.torture.TortureNemesis.Fault;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/// Faults that Landfall does not promise to serve through. It must give true answers or none.
///
/// Each is undone in the end, since the checker needs every commit order to judge the answers. That also shows whether
/// the cluster did anything meanwhile that keeps it from using the good disks again.
final class Disasters {
    private static final String FIRST_MACHINE = "127.0.0.2";
    private static final String SECOND_MACHINE = "127.0.0.3";

    private final Run run;
    private final Nodes nodes;
    private final LocalCluster cluster;
    private final Placement placement;
    private final MajorityLosses losses;
    private final Disks disks;
    private final Findings statusIsHonest;
    private final RandomGenerator random;
    private volatile Set<Integer> spoiledIds = Set.of();

    Disasters(Run run, Nodes nodes, Placement placement, MajorityLosses losses, RandomGenerator random) {
        this.run = run;
        this.nodes = nodes;
        this.placement = placement;
        this.losses = losses;
        this.random = random;
        cluster = nodes.cluster();
        disks = new Disks(run, cluster);
        statusIsHonest = run.promise("honest-status", "While a group has lost most of its disks, status fails.");
    }

    List<Fault> all() {
        return List.of(
                new Fault("most_disks_of_a_group_lost", () -> loseDisks(random.nextInt(3, 5))),
                new Fault("all_disks_of_a_group_lost", () -> loseDisks(5)),
                new Fault("two_processes_of_one_node", this::runTwoProcesses));
    }

    /// The nodes whose disks the latest of these episodes has swapped. Each begins with every disk sound.
    Set<Integer> spoiledIds() {
        return spoiledIds;
    }

    /// The voters that keep their disks have missed the last commits. The lost disks turn up again later, and since
    /// the group could not serve meanwhile, they are as good as before.
    private void loseDisks(int count) {
        placement.awaitSettled();
        List<Integer> voters = placement.votersOfAnyGroup(random);
        List<Integer> victims = voters.subList(0, count);
        nodes.kill(voters.subList(count, voters.size()));
        Crowd.sleepMillis(random.nextInt(1000, 4000));
        Set<String> stopped = losses.groupsThatNeed(victims);
        if (random.nextBoolean()) {
            nodes.cutPower(victims);
        } else {
            nodes.kill(victims);
        }
        spoiledIds = nodes.idsOf(victims);
        Map<Integer, Path> lost = new TreeMap<>();
        victims.forEach(node -> lost.put(node, disks.remove(node)));
        losses.during(stopped, () -> {
            nodes.restart();
            Crowd.sleepMillis(random.nextInt(4000, 8000));
            // A refusal must not depend on what a process remembers.
            nodes.kill(voters.subList(0, random.nextInt(voters.size()) + 1));
            nodes.restart();
            Crowd.sleepMillis(random.nextInt(4000, 8000));
            Commands.Result status = new Commands(run, nodes).run("status");
            statusIsHonest.require(
                    !status.succeeded(), "with the disks of %s lost, it said: %s", victims, status.lastLine());
        });
        boolean wouldStopAnother = hasAnotherGroupMovedOnto(victims, stopped);
        nodes.kill(victims);
        if (wouldStopAnother) {
            run.note("a group has moved onto most of these nodes, so two keep their new disks");
            victims.subList(0, 2).forEach(lost::remove);
        }
        lost.forEach(disks::insert);
        nodes.restart();
    }

    /// A group that was not stopped goes on with the new disks, and for it the earlier ones are old. If it has moved
    /// onto three of these nodes meanwhile, putting all of them back would be a second disaster.
    private boolean hasAnotherGroupMovedOnto(List<Integer> victims, Set<String> stopped) {
        return placement.voters().entrySet().stream()
                .filter(group -> !stopped.contains(group.getKey()))
                .anyMatch(group ->
                        group.getValue().stream().filter(victims::contains).count() > 2);
    }

    /// The operator takes a node for dead, and starts it on a second machine that takes over its addresses. But the
    /// first process lives on, with its connections to two voters. The other two reach the second process, and then
    /// the network parts the pairs, so each process could give its side a majority.
    private void runTwoProcesses() {
        placement.awaitSettled();
        List<Integer> voters = placement.votersOfAnyGroup(random);
        int node = voters.getFirst();
        List<Integer> withFirst = voters.subList(1, 3);
        List<Integer> withSecond = voters.subList(3, 5);
        LocalNode addresses = cluster.node(node);
        int second = cluster.addSpare();
        Runnable returnToMachine;
        spoiledIds = nodes.idsOf(List.of(node));
        // While it counts as killed, either of its processes may stop.
        nodes.kill(List.of(node));
        cluster.launchWith(node, List.of("--listen", FIRST_MACHINE));
        try (var forwarder = new Forwarder(List.of(addresses.api(), addresses.peer()), FIRST_MACHINE)) {
            placement.awaitFullStrength();
            if (random.nextBoolean()) {
                // A running node's files are copied at different moments.
                cluster.expectDamage(second);
                disks.insert(second, disks.copy(node));
            }
            returnToMachine = disks.leaveMachine(node);
            run.note("start a second process of node " + node + " on machine " + second);
            cluster.launchAsDuplicate(second, node, SECOND_MACHINE);
            forwarder.moveTo(SECOND_MACHINE);
            nodes.kill(withSecond);
            nodes.start(withSecond);
            Crowd.sleepMillis(3000);
            nodes.stepDown(withFirst);
            Crowd.sleepMillis(3000);
            nodes.inject(
                    this,
                    "cut between " + withFirst + " and " + withSecond,
                    NetworkFaults.cut(
                            nodes.all(),
                            (from, to) -> (withFirst.contains(from) && withSecond.contains(to))
                                    || (withSecond.contains(from) && withFirst.contains(to))));
            Crowd.sleepMillis(random.nextInt(5000, 9000));
        } finally {
            cluster.kill(second);
            cluster.kill(node);
        }
        if (random.nextBoolean()) {
            returnToMachine.run();
        } else {
            disks.insert(node, disks.remove(second));
        }
        nodes.restart();
        TortureNemesis.letItLast(random);
        nodes.inject(this, "end of the cut", Map.of());
    }
}
