package io.landfall.torture;

import io.landfall.api.NodeStatus;
import io.landfall.checker.Findings;
import io.landfall.local.FreePorts;
import io.landfall.local.LocalCluster;
import io.landfall.local.LocalNode;
import io.landfall.torture.TortureNemesis.Fault;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/// The machines of nodes that were drained or replaced. Somebody switches them on again, and they stay on through the
/// next faults. Clients with an old list of addresses ask them too, so their answers are judged like any other.
final class RetiredMachines {
    /// Twice a group, so that they could form one even after the groups have moved a few times.
    private static final int MOST_RUNNING = 10;

    private static final int API_PORTS_IN_A_RANGE = 99;

    private final Run run;
    private final LocalCluster cluster;
    private final Findings stayOut;
    /// Founders come first, because an empty node knows their addresses.
    private final Set<Integer> all = new TreeSet<>();

    private final Set<Integer> running = new TreeSet<>();
    private final Set<Integer> emptied = new HashSet<>();
    private final Queue<Integer> unusedPorts = new ArrayDeque<>();

    RetiredMachines(Run run, LocalCluster cluster) {
        this.run = run;
        this.cluster = cluster;
        stayOut = run.promise("retired-stay-out", "A retired machine leads no group, and an emptied one gets none.");
    }

    List<Fault> all(RandomGenerator random) {
        return List.of(
                new Fault("retired_machines_start_as_they_were", () -> switchOn(false, random)),
                new Fault("retired_machines_start_empty", () -> switchOn(true, random)));
    }

    void add(int machine) {
        all.add(machine);
        connectClients();
    }

    /// Takes a machine out of retirement, stopped, with an empty disk and a new port for its API.
    Optional<Integer> takeOneEmpty(RandomGenerator random) {
        if (all.isEmpty()) {
            return Optional.empty();
        }
        int machine = List.copyOf(all).get(random.nextInt(all.size()));
        all.remove(machine);
        running.remove(machine);
        emptied.remove(machine);
        connectClients();
        cluster.kill(machine);
        cluster.wipe(machine);
        cluster.changeApiPort(machine, unusedPort());
        return Optional.of(machine);
    }

    private int unusedPort() {
        if (unusedPorts.isEmpty()) {
            int first = FreePorts.base();
            IntStream.range(first, first + API_PORTS_IN_A_RANGE).forEach(unusedPorts::add);
        }
        return unusedPorts.remove();
    }

    /// Points the clients at the members and at the retired machines that are on, and the watch at the members alone.
    synchronized void connectClients() {
        run.watch().follow(cluster.addresses());
        var addresses = new TreeMap<Integer, String>();
        for (LocalNode node : cluster.nodes()) {
            if (!node.retired() || running.contains(node.index())) {
                addresses.put(node.id(), node.api());
            }
        }
        run.recorder().connectTo(addresses);
    }

    /// A machine that has stopped, or that does not answer, has stayed out too.
    void judge() {
        Crowd.forEach(running, machine -> {
            NodeStatus status = cluster.status(machine).orElse(NodeStatus.getDefaultInstance());
            stayOut.require(
                    status.getGroupsLed() == 0 && (status.getGroupsHeld() == 0 || !emptied.contains(machine)),
                    "the retired machine %s is %s as node %s, holds %s groups and leads %s",
                    machine,
                    status.getState(),
                    status.getSelf().getId(),
                    status.getGroupsHeld(),
                    status.getGroupsLed());
        });
    }

    void switchOff() {
        judge();
        Crowd.forEach(running, cluster::kill);
        running.clear();
        connectClients();
    }

    private void switchOn(boolean empty, RandomGenerator random) {
        switchOff();
        all.stream().limit(MOST_RUNNING).forEach(running::add);
        run.note("start the retired machines " + running + (empty ? " with empty disks" : " as they were"));
        for (int machine : running) {
            if (empty) {
                cluster.wipe(machine);
                emptied.add(machine);
            }
            if (random.nextBoolean()) {
                cluster.forgetPosition(machine);
            }
            cluster.launch(machine);
        }
        connectClients();
        Crowd.sleepMillis(running.isEmpty() ? 0 : 5000);
    }
}
