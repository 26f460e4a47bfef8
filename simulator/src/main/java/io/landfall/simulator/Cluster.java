package io.landfall.simulator;

import io.landfall.api.GroupStatus;
import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.replication.member.NodeRun;
import io.landfall.server.Identity;
import io.landfall.simulator.world.Machine;
import io.landfall.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// The hosts of one simulated cluster.
final class Cluster {
    private final World world;
    private final Plan plan;
    private final List<NodeInfo> founders;
    /// By node ID, the retired too.
    private final Map<Integer, Host> everyHost = new TreeMap<>();

    private final List<Host> members = new ArrayList<>();
    private int addresses;
    /// Nodes that are yet to be added or removed.
    private int changesUnderWay;

    Cluster(World world, Plan plan) {
        this.world = world;
        this.plan = plan;
        this.founders = IntStream.range(0, plan.nodes())
                .mapToObj(id -> Host.info(id).toBuilder()
                        .setRun(NodeRun.draw(world.random()))
                        .build())
                .toList();
        founders.forEach(founder -> add(founder.getId()));
        addresses = founders.size();
    }

    /// Adds a host with an empty disk, switched off.
    Host add(int id) {
        Machine machine = world.addMachine(id).configure(world.random().nextInt(1, 4), plan.segmentBytes());
        long run = id < founders.size() ? founders.get(id).getRun() : NodeRun.draw(world.random());
        Host host =
                new Host(machine, new Identity("simulated", id, founders, plan.ledgerShards()), run, plan.settings());
        everyHost.put(id, host);
        members.add(host);
        return host;
    }

    /// The host is left as it is, and will never start again.
    void retire(Host host) {
        members.remove(host);
    }

    /// Addresses that no node has had.
    NodeInfo newAddresses() {
        return Host.info(addresses++);
    }

    /// The cluster is not whole until the result has been run.
    Runnable beginChange() {
        changesUnderWay++;
        return () -> changesUnderWay--;
    }

    Host host(int id) {
        return Objects.requireNonNull(everyHost.get(id));
    }

    List<Host> members() {
        return List.copyOf(members);
    }

    List<Host> running() {
        return members.stream().filter(Host::isUp).toList();
    }

    /// Every member serves, has caught up, and has only members as voters.
    boolean isWhole() {
        return changesUnderWay == 0
                && members.stream()
                        .map(Host::status)
                        .allMatch(status -> status.getState() == NodeStatus.State.SERVING
                                && status.getGroupsCatchingUp() == 0
                                && status.getGroupsMoving() == 0
                                && status.getNodesList().stream().allMatch(this::isMemberOrGivenUp)
                                && !status.getSelf().getAbsent()
                                && status.getGroupsList().stream().allMatch(this::hasFiveMembers));
    }

    /// A dead node that the directory still counts on may yet be made the founder of a group.
    private boolean isMemberOrGivenUp(NodeInfo node) {
        return node.getRetired() || node.getAbsent() || members.contains(everyHost.get(node.getId()));
    }

    private boolean hasFiveMembers(GroupStatus group) {
        return group.getVotersCount() == 5
                && group.getVotersList().stream().map(everyHost::get).allMatch(members::contains);
    }

    /// No transaction is open, and no part is staged or revoked.
    boolean isQuiet() {
        return isWhole()
                && members.stream()
                        .map(Host::status)
                        .allMatch(status -> status.getOpenTransactions() == 0 && status.getOpenParts() == 0);
    }

    /// Which node holds which group.
    Set<String> holdings() {
        return members.stream()
                .flatMap(host -> host.status().getGroupsList().stream().map(group -> host.id() + " " + group.getName()))
                .collect(Collectors.toSet());
    }

    void switchOff() {
        everyHost.values().forEach(host -> host.machine.losePower());
    }

    void addCountsTo(Map<String, Long> counts) {
        everyHost.values().forEach(host -> host.addCountsTo(counts));
    }

    @Override
    public String toString() {
        return members.stream().map(Cluster::describe).collect(Collectors.joining("\n"));
    }

    private static String describe(Host host) {
        NodeStatus status = host.status();
        String groups = status.getGroupsList().stream()
                .map(group -> "%n    %-12s term %d, leader %s, applied %d, voters %s%s%s"
                        .formatted(
                                group.getName(),
                                group.getTerm(),
                                group.hasLeader() ? group.getLeader() : "none",
                                group.getAppliedIndex(),
                                group.getVotersList(),
                                group.getCatchingUp() ? ", catching up" : "",
                                group.getWaitingForCount() > 0 ? ", waiting for " + group.getWaitingForList() : ""))
                .collect(Collectors.joining());
        return "  node %d: %s, %d open transactions, %d open parts%s"
                .formatted(host.id(), status.getState(), status.getOpenTransactions(), status.getOpenParts(), groups);
    }
}
