package io.landfall.torture;

import io.landfall.api.NodeStatus;
import io.landfall.local.LocalCluster;
import io.landfall.torture.TortureNemesis.Fault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/// Kills, pauses and swapped disks.
final class ProcessFaults {
    /// What the design promises to survive.
    private static final int MAX_BAD_DISKS = 2;

    private final Run run;
    private final Nodes nodes;
    private final LocalCluster cluster;
    private final RandomGenerator random;
    /// Nodes whose disk was swapped, until they are seen to have caught up.
    private final Set<Integer> badDisks = ConcurrentHashMap.newKeySet();

    private int copies;

    ProcessFaults(Run run, Nodes nodes, RandomGenerator random) {
        this.run = run;
        this.nodes = nodes;
        this.random = random;
        cluster = nodes.cluster();
    }

    /// None of these keeps a group without a leader for long, unless the leader's change starts its holds again.
    List<Fault> crashes() {
        return List.of(
                new Fault("kill_one", () -> crash(1)),
                new Fault("kill_two", () -> crash(2)),
                new Fault("kill_all", () -> crash(nodes.all().size())));
    }

    List<Fault> all() {
        var faults = new ArrayList<>(crashes());
        faults.add(new Fault("pause", this::pause));
        faults.add(new Fault("empty_disk", this::emptyDisk));
        faults.add(new Fault("old_disk", this::oldDisk));
        faults.add(new Fault("old_disk_in_a_stale_majority", this::oldDiskInAStaleMajority));
        faults.add(new Fault("cold_start", this::coldStart));
        return faults;
    }

    Set<Integer> badDisks() {
        return Set.copyOf(badDisks);
    }

    private void crash(int count) {
        nodes.kill(nodes.shuffled(random).subList(0, count));
        TortureNemesis.letItLast(random);
        nodes.restart();
    }

    private void pause() {
        nodes.pause(nodes.shuffled(random).subList(0, random.nextInt(1, 4)));
        TortureNemesis.letItLast(random);
        nodes.resume();
    }

    private void emptyDisk() {
        List<Integer> victims = takeDisks(random.nextInt(MAX_BAD_DISKS) + 1);
        nodes.kill(victims);
        victims.forEach(this::wipe);
        nodes.restart();
    }

    private void oldDisk() {
        List<Integer> victims = takeDisks(random.nextInt(MAX_BAD_DISKS) + 1);
        if (random.nextBoolean()) {
            nodes.kill(victims);
        }
        Map<Integer, Path> old = copy(victims);
        nodes.restart();
        TortureNemesis.letItLast(random);
        nodes.kill(victims);
        old.forEach(this::restore);
        nodes.restart();
    }

    /// The design's own example. Three nodes store entries; one of them forgets, and is left with the two that never
    /// had them. If it votes, they elect a leader without those entries.
    private void oldDiskInAStaleMajority() {
        List<Integer> victim = takeDisks(1);
        List<Integer> others = nodes.shuffled(random).stream()
                .filter(node -> !victim.contains(node))
                .toList();
        Map<Integer, Path> old = copy(victim);
        nodes.inject(this, "cut off " + others.subList(0, 2), NetworkFaults.isolate(nodes.all(), others.subList(0, 2)));
        Crowd.sleepMillis(3000);
        nodes.kill(victim);
        old.forEach(this::restore);
        nodes.inject(this, "cut off " + others.subList(2, 4), NetworkFaults.isolate(nodes.all(), others.subList(2, 4)));
        nodes.restart();
        Crowd.sleepMillis(3000);
        nodes.inject(this, "end of the partition", Map.of());
    }

    /// As after a power cut, no node knows whether its disk is current, and up to two are not.
    private void coldStart() {
        List<Integer> victims = takeDisks(random.nextInt(MAX_BAD_DISKS + 1));
        int kept = random.nextInt(victims.size() + 1);
        Map<Integer, Path> old = copy(victims.subList(0, kept));
        Crowd.sleepMillis(1000);
        nodes.kill(nodes.all());
        old.forEach(this::restore);
        victims.subList(kept, victims.size()).forEach(this::wipe);
        run.note("lose every position note");
        nodes.loseNotes(nodes.all());
        nodes.restart();
    }

    /// Picks nodes whose disks may be swapped. If too many others are still catching up, it picks those again.
    private List<Integer> takeDisks(int count) {
        List<NodeStatus> statuses = run.watch().statuses();
        int groups = statuses.stream().mapToInt(NodeStatus::getGroupsHeld).max().orElse(0);
        statuses.stream()
                .filter(status -> Watch.serves(status) && status.getGroupsHeld() == groups)
                .forEach(status -> badDisks.remove(status.getSelf().getId()));
        var victims = new ArrayList<Integer>();
        for (int node : nodes.shuffled(random)) {
            if (victims.size() < count && (badDisks.contains(node) || badDisks.size() < MAX_BAD_DISKS)) {
                badDisks.add(node);
                victims.add(node);
            }
        }
        return victims;
    }

    private Map<Integer, Path> copy(List<Integer> victims) {
        var old = new TreeMap<Integer, Path>();
        for (int node : victims) {
            run.note("copy the disk of " + node + (cluster.isRunning(node) ? " while it runs" : ""));
            Path copy = cluster.dir().resolve("copy-" + ++copies);
            cluster.copyData(node, copy);
            old.put(node, copy);
        }
        return old;
    }

    private void restore(int node, Path copy) {
        run.note("give " + node + " its old disk");
        cluster.wipe(node);
        try {
            Files.move(copy, cluster.data(node));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        maybeForgetPosition(node);
    }

    private void wipe(int node) {
        run.note("give " + node + " an empty disk");
        cluster.wipe(node);
        maybeForgetPosition(node);
    }

    private void maybeForgetPosition(int node) {
        if (random.nextBoolean()) {
            run.note("lose the position note of " + node);
            cluster.forgetPosition(node);
        }
    }
}
