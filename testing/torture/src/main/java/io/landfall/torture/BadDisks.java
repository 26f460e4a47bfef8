package io.landfall.torture;

import io.landfall.torture.TortureNemesis.Fault;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/// The old and empty disks that Landfall promises to survive: two at most, and only in a cluster at full strength.
final class BadDisks {
    private final Run run;
    private final Nodes nodes;
    private final Placement placement;
    private final MajorityLosses losses;
    private final LongLivedClients clients;
    private final Disks disks;
    private final RandomGenerator random;
    private final Set<Integer> spoiledIds = ConcurrentHashMap.newKeySet();

    BadDisks(
            Run run,
            Nodes nodes,
            Placement placement,
            MajorityLosses losses,
            LongLivedClients clients,
            RandomGenerator random) {
        this.run = run;
        this.nodes = nodes;
        this.placement = placement;
        this.losses = losses;
        this.clients = clients;
        this.random = random;
        disks = new Disks(run, nodes.cluster());
    }

    List<Fault> all() {
        return List.of(
                new Fault("two_bad_disks", this::spoilTwo),
                new Fault("empty_disk_in_a_stale_majority", () -> leaveInAStaleMajority(this::emptyDisk)),
                new Fault("old_disk_in_a_stale_majority", () -> leaveInAStaleMajority(this::oldDisk)),
                new Fault("first_machine_in_a_stale_majority", () -> leaveInAStaleMajority(this::moveAndReturn)));
    }

    /// The nodes whose disks the latest of these episodes has spoiled. Each begins with every disk sound.
    Set<Integer> spoiledIds() {
        return Set.copyOf(spoiledIds);
    }

    private void noteSpoiled(List<Integer> victims) {
        spoiledIds.clear();
        victims.forEach(node -> spoiledIds.add(nodes.cluster().node(node).id()));
    }

    // Each of these three prepares a running node, and returns what to do to it once it has been killed.

    private Runnable emptyDisk(int node) {
        return () -> {
            disks.wipe(node);
            maybeReboot(node);
        };
    }

    private Runnable oldDisk(int node) {
        Path copy = disks.copy(node);
        return () -> {
            disks.insert(node, copy);
            maybeReboot(node);
        };
    }

    /// The folder is copied to another machine and runs there. The first machine keeps its folder and stays on.
    private Runnable moveAndReturn(int node) {
        if (random.nextBoolean()) {
            nodes.stop(List.of(node));
        } else {
            nodes.kill(List.of(node));
        }
        Path left = disks.copy(node);
        Runnable returnToMachine = disks.leaveMachine(node);
        run.note("node " + node + " moves to another machine");
        nodes.restart();
        placement.awaitFullStrength();
        return () -> {
            disks.insert(node, left);
            returnToMachine.run();
        };
    }

    private void maybeReboot(int node) {
        if (random.nextBoolean()) {
            run.note("lose the position note of " + node);
            nodes.cluster().forgetPosition(node);
        }
    }

    private void spoilTwo() {
        spoilTwoAfter(() -> TortureNemesis.letItLast(random));
    }

    /// The two may come back in a cold start of their whole group.
    ///
    /// @param meanwhile runs between the copying of old disks and their use, and must harm no disk
    void spoilTwoAfter(Runnable meanwhile) {
        placement.awaitFullStrength();
        List<Integer> voters = placement.votersOfAnyGroup(random);
        List<Integer> victims = voters.subList(0, 2);
        List<Runnable> harms = victims.stream()
                .map(node -> random.nextBoolean() ? emptyDisk(node) : oldDisk(node))
                .toList();
        meanwhile.run();
        if (random.nextInt(3) == 0) {
            nodes.cutPower(voters);
        } else {
            nodes.kill(victims);
        }
        noteSpoiled(victims);
        harms.forEach(Runnable::run);
        nodes.restart();
    }

    /// Three voters commit alone. One of them forgets, and is left with the two that never had those commits. If it
    /// votes, they go on without them. Meanwhile another cell may be slow, such as the directory's.
    private void leaveInAStaleMajority(IntFunction<Runnable> prepare) {
        placement.awaitSettled();
        List<Integer> voters = placement.votersOfAnyGroup(random);
        int victim = voters.getFirst();
        List<Integer> intact = voters.subList(1, 3);
        List<Integer> stale = voters.subList(3, 5);
        List<Integer> current = voters.subList(0, 3);
        Runnable harm = prepare.apply(victim);
        List<Integer> slow = (random.nextBoolean() ? placement.votersOf("directory/0") : List.<Integer>of())
                .stream().filter(node -> !voters.contains(node)).toList();
        nodes.kill(stale);
        Crowd.sleepMillis(random.nextInt(2000, 5000));
        Set<String> stopped = losses.groupsThatNeed(current);
        nodes.kill(Stream.concat(intact.stream(), Stream.of(victim)).toList());
        noteSpoiled(List.of(victim));
        harm.run();
        losses.during(stopped, () -> {
            nodes.start(stale);
            nodes.pause(slow);
            try (var _ = clients.rushAt(nodes.cluster().node(victim).id())) {
                nodes.start(List.of(victim));
                Crowd.sleepMillis(random.nextInt(500, 3000));
                nodes.resume();
            }
            Crowd.sleepMillis(random.nextInt(2000, 6000));
        });
        nodes.restart();
    }
}
