package io.landfall.torture;

import io.grpc.StatusRuntimeException;
import io.landfall.api.Faults;
import io.landfall.checker.Findings;
import io.landfall.local.ClusterException;
import io.landfall.local.LocalCluster;
import io.landfall.local.LocalNode;
import io.landfall.local.Mishaps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/// Does things to the nodes of a local cluster, notes each in the history, and notices a node that stops by itself.
final class Nodes {
    private static final int FAULTS_DEADLINE_SECONDS = 5;

    private final Run run;
    private final LocalCluster cluster;
    private final Findings staysUp;
    private final Set<String> mishaps = ConcurrentHashMap.newKeySet();
    private final Set<Integer> killed = ConcurrentHashMap.newKeySet();
    private final Set<Integer> dead = ConcurrentHashMap.newKeySet();
    private final Set<Integer> paused = ConcurrentHashMap.newKeySet();
    private final Set<Integer> rebootedIds = ConcurrentHashMap.newKeySet();
    /// What a node is started with besides the cluster's settings, as if from its service file.
    private final Map<Integer, List<String>> options = new ConcurrentHashMap<>();
    /// By whoever injected them, so that faults can overlap.
    private final Map<Object, Map<Integer, Faults>> injected = new ConcurrentHashMap<>();

    /// Keeps an older set of faults from overtaking a newer one.
    private final Object pushing = new Object();

    Nodes(Run run, LocalCluster cluster) {
        this.run = run;
        this.cluster = cluster;
        staysUp = run.promise("stays-up", "No node stops unless it is killed, or finds damage that nobody did.");
    }

    static Faults stall(Faults.Stall.Step step, List<String> collections) {
        var faults = Faults.newBuilder();
        collections.forEach(
                collection -> faults.addStallsBuilder().setStep(step).setCollection(collection));
        return faults.build();
    }

    static Faults stall(Faults.Stall.Step step) {
        return stall(step, List.of(""));
    }

    LocalCluster cluster() {
        return cluster;
    }

    List<Integer> all() {
        return cluster.members().stream().filter(node -> !dead.contains(node)).toList();
    }

    Set<Integer> idsOf(List<Integer> some) {
        return Set.copyOf(some.stream().map(node -> cluster.node(node).id()).toList());
    }

    List<Integer> shuffled(RandomGenerator random) {
        var order = new ArrayList<>(all());
        Collections.shuffle(order, random);
        return order;
    }

    void kill(List<Integer> nodes) {
        noticeExits();
        run.note("kill " + nodes);
        killed.addAll(nodes);
        if (nodes.containsAll(all())) {
            cluster.killAll();
        } else {
            Crowd.forEach(nodes, cluster::kill);
        }
    }

    /// Stops the nodes with SIGTERM, as an operator would.
    void stop(List<Integer> nodes) {
        noticeExits();
        run.note("stop " + nodes);
        killed.addAll(nodes);
        Crowd.forEach(nodes, cluster::stop);
    }

    /// Kills the nodes, and their machines forget what they had noted in memory.
    void cutPower(List<Integer> nodes) {
        kill(nodes);
        run.note("lose the position notes of " + nodes);
        loseNotes(nodes);
    }

    void loseNotes(List<Integer> stopped) {
        stopped.forEach(cluster::forgetPosition);
        rebootedIds.addAll(idsOf(stopped));
    }

    /// The nodes that have lost their notes since the last call.
    Set<Integer> takeRebootedIds() {
        Set<Integer> taken = Set.copyOf(rebootedIds);
        rebootedIds.removeAll(taken);
        return taken;
    }

    /// The node stays down until it is replaced.
    void killForGood(int node) {
        dead.add(node);
        kill(List.of(node));
        killed.remove(node);
    }

    /// Takes in a running node that has joined the cluster, perhaps on the machine of one that had left.
    void enrol(int node, List<String> itsOptions) {
        cluster.enrol(node);
        options.put(node, itsOptions);
        dead.remove(node);
    }

    /// The members that have been neither killed nor paused.
    List<Integer> awake() {
        return all().stream()
                .filter(node -> !killed.contains(node) && !paused.contains(node))
                .toList();
    }

    /// Starts whichever nodes are down, and returns when they answer.
    void restart() {
        noticeExits();
        start(List.copyOf(killed));
    }

    /// Starts these killed nodes, and returns when they answer.
    void start(List<Integer> down) {
        if (down.isEmpty()) {
            return;
        }
        run.note("start " + down);
        down.forEach(killed::remove);
        Crowd.forEach(down, node -> {
            try {
                cluster.launchWith(node, options.getOrDefault(node, List.of()));
                cluster.start(node);
            } catch (ClusterException e) {
                run.note(String.valueOf(e.getMessage()));
            }
        });
        push(down, false);
    }

    void pause(List<Integer> nodes) {
        if (nodes.isEmpty()) {
            return;
        }
        run.note("pause " + nodes);
        paused.addAll(nodes);
        nodes.forEach(cluster::pause);
    }

    void resume() {
        List<Integer> nodes = List.copyOf(paused);
        if (!nodes.isEmpty()) {
            run.note("resume " + nodes);
            nodes.forEach(cluster::resume);
            paused.clear();
            push(nodes, false);
        }
    }

    /// Replaces the faults that this owner injected before.
    void inject(Object owner, String what, Map<Integer, Faults> faults) {
        run.note(what);
        injected.put(owner, faults);
        push(all(), false);
    }

    void inject(Object owner, String what, List<Integer> nodes, Faults faults) {
        inject(owner, what + " on " + nodes, nodes.stream().collect(Collectors.toMap(node -> node, _ -> faults)));
    }

    void stepDown(List<Integer> nodes) {
        run.note("step down " + nodes);
        push(nodes, true);
    }

    /// Ends every fault.
    synchronized void heal() {
        injected.clear();
        resume();
        restart();
        var _ = run.await(() -> push(all(), false) || all().stream().anyMatch(node -> !cluster.isRunning(node)));
    }

    /// Kills the node, spoils its disk and starts it.
    synchronized void damage(int node, Runnable harm) {
        kill(List.of(node));
        cluster.expectDamage(node);
        harm.run();
        restart();
    }

    synchronized void noticeExits() {
        for (String mishap : Mishaps.of(cluster)) {
            staysUp.require(!mishaps.add(mishap), "%s", mishap);
        }
        for (int node : all()) {
            if (!killed.contains(node)) {
                String lastWords = "";
                try {
                    cluster.requireRunning(node);
                } catch (ClusterException e) {
                    lastWords = String.valueOf(e.getMessage());
                    killed.add(node);
                }
                staysUp.require(lastWords.isEmpty(), "%s", lastWords);
            }
        }
    }

    /// Returns whether all took their faults. One that is down or paused gets them when it is back.
    private boolean push(List<Integer> nodes, boolean stepDown) {
        synchronized (pushing) {
            List<LocalNode> known = cluster.nodes();
            var missed = new CopyOnWriteArrayList<Integer>();
            Crowd.forEach(
                    nodes.stream()
                            .filter(node -> !killed.contains(node) && !paused.contains(node))
                            .toList(),
                    node -> {
                        var faults = Faults.newBuilder().setStepDown(stepDown);
                        injected.values()
                                .forEach(byNode ->
                                        faults.mergeFrom(byNode.getOrDefault(node, Faults.getDefaultInstance())));
                        // The torture names a node by its index, which for a later node need not be its ID.
                        faults.getLinksBuilderList()
                                .forEach(link ->
                                        link.setNode(known.get(link.getNode()).id()));
                        try {
                            var _ = cluster.admin(node)
                                    .withDeadlineAfter(FAULTS_DEADLINE_SECONDS, TimeUnit.SECONDS)
                                    .setFaults(faults.build());
                        } catch (StatusRuntimeException _) {
                            missed.add(node);
                        }
                    });
            return missed.isEmpty();
        }
    }
}
