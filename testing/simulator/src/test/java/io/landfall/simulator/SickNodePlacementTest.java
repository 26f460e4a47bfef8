package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.DrainRequest;
import io.landfall.api.NodeStatus;
import io.landfall.checker.Conditions;
import io.landfall.checker.History;
import io.landfall.core.directory.BalancingSettings;
import io.landfall.local.Health;
import io.landfall.server.common.NodeSettings;
import io.landfall.simulator.SickNodesTest.Ailment;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// The directory treats a node that can hold no group as it treats a dead one, even if it can hear from that node.
class SickNodePlacementTest {
    private static final List<String> COLLECTIONS =
            IntStream.range(0, 10).mapToObj(i -> "c" + i).toList();
    private static final int NODES = 7;
    private static final int SICK = 6;
    private static final int DRAINED = 3;
    private static final Duration A_WHILE = Duration.ofSeconds(120);
    private static final Duration HANG = Duration.ofSeconds(130);

    private final World world = new World(1);
    private SimulatedCluster cluster = new SimulatedCluster(world, Plans.idle(1, List.of()));

    @AfterEach
    void switchOff() {
        cluster.switchOff();
    }

    @ParameterizedTest
    @EnumSource
    void aDrainDoesNotWaitForASickNode(Ailment ailment) {
        form(Duration.ZERO);
        strike(ailment);

        var _ = cluster.host(0)
                .nodeService()
                .drain(DrainRequest.newBuilder().setNode(DRAINED).build());

        await("retired", () -> cluster.host(0).status().getNodes(DRAINED).getRetired());
    }

    @ParameterizedTest
    @EnumSource
    void othersTakeItsGroupsUntilItIsSoundAgain(Ailment ailment) {
        form(Duration.ofSeconds(20));
        strike(ailment);

        await("absent", () -> cluster.host(0).status().getNodes(SICK).getAbsent());
        await("no group needs it", () -> health().failuresTolerated() == 2);

        world.wires().heal();
        cluster.members().forEach(Host::start);
        world.runFor(HANG);
        assertThat(cluster.host(0).status().getNodes(SICK).getAbsent()).isFalse();
        assertThat(cluster.host(SICK).status().getGroupsHeld()).isPositive();
        assertThat(health().failuresTolerated()).isEqualTo(2);
    }

    /// The node reports, so the directory sends it groups whose leaders cannot call it.
    @Test
    void aDrainDoesNotWaitForANodeThatOnlySomePeersCanCall() {
        form(Duration.ZERO);
        IntStream.range(0, 4).forEach(other -> world.wires().barConnections(other, SICK));

        drain(DRAINED);

        await("retired", () -> isRetired(DRAINED));
    }

    @Test
    void norDoTheGroupsOfADeadNode() {
        form(Duration.ofSeconds(20));
        IntStream.of(1, 2).forEach(other -> world.wires().barConnections(other, SICK));

        cluster.host(DRAINED).machine.crash();

        await(
                "no group counts on it",
                () -> health().groups().stream()
                        .noneMatch(group -> group.voters().contains(DRAINED)));
    }

    /// Once five other nodes are left, every group needs each of them.
    @Test
    void aDrainThatNeedsSuchANodeNamesItAndEndsOnceItCanBeCalled() {
        form(Duration.ZERO);
        drain(5);
        await("six nodes are left", () -> isRetired(5));
        world.runFor(Duration.ofSeconds(30));
        IntStream.range(1, 5).forEach(other -> world.wires().barConnections(other, SICK));

        drain(DRAINED);
        world.runFor(Duration.ofSeconds(60));
        int version = cluster.host(0).status().getCatalogVersion();
        world.runFor(Duration.ofSeconds(60));

        assertThat(health().unreached()).get().asString().contains("cannot call node " + SICK);
        assertThat(cluster.host(0).status().getCatalogVersion())
                .as("the directory is at rest")
                .isEqualTo(version);
        world.wires().heal();
        await("retired", () -> isRetired(DRAINED));
        assertThat(health().unreached()).isEmpty();
    }

    /// No node can take a group that cannot be sent to it. What matters is that nothing else waits with those moves.
    @Test
    void theMovesToAJoinedNodeThatCannotBeCalledHoldUpNoDrain() {
        form(Duration.ZERO);
        Plan plan = Plans.idle(1, List.of());
        Diary diary = new Diary(world, History.builder(Conditions.ANY_FAULTS), null);
        new Operator(world, plan, cluster, new FaultBudget(cluster), diary).join();
        await("joined", () -> cluster.members().size() == NODES + 1);
        await(
                "it serves",
                () -> cluster.host(NODES).isUp() && cluster.host(NODES).status().getCatalogVersion() > 0);
        IntStream.range(1, NODES).forEach(other -> world.wires().barConnections(other, NODES));
        world.runFor(Duration.ofSeconds(60));
        assertThat(health().unreached()).get().asString().contains("cannot call node " + NODES);
        assertThat(health().isServing()).isTrue();

        drain(DRAINED);
        await("retired", () -> isRetired(DRAINED));

        world.wires().heal();
        await(
                "no group is moving",
                () -> cluster.running().stream().allMatch(host -> host.status().getGroupsMoving() == 0));
        assertThat(cluster.host(NODES).status().getGroupsHeld()).isGreaterThan(COLLECTIONS.size() / 2);
    }

    private void drain(int node) {
        var _ = cluster.host(0)
                .nodeService()
                .drain(DrainRequest.newBuilder().setNode(node).build());
    }

    private boolean isRetired(int node) {
        return cluster.host(0).status().getNodes(node).getRetired();
    }

    private void form(Duration replaceAfter) {
        NodeSettings usual = NodeSettings.defaults();
        NodeSettings settings = new NodeSettings(
                usual.protocol(),
                usual.raft(),
                usual.maxTimeout(),
                usual.maxHold(),
                new BalancingSettings(replaceAfter, 8, 300),
                usual.relaying());
        Plan plan = new Plan(
                NODES, 2, COLLECTIONS, 0, 0, 0, List.of(), Duration.ZERO, Duration.ZERO, 1 << 20, settings, false);
        cluster = new SimulatedCluster(world, plan);
        Calls calls = new Calls(world, cluster, new Diary(world, History.builder(Conditions.ANY_FAULTS), null));
        SimulatedWorkload workload = new SimulatedWorkload(world, plan, calls);
        cluster.members().forEach(Host::start);
        COLLECTIONS.forEach(workload::create);
        await("formed", () -> cluster.isWhole() && workload.collections().size() == COLLECTIONS.size());
        world.runFor(Duration.ofSeconds(5));
    }

    private void strike(Ailment ailment) {
        Host host = cluster.host(SICK);
        IntStream others = IntStream.range(0, NODES).filter(other -> other != SICK);
        switch (ailment) {
            case DEAD -> host.machine.crash();
            case MUTE -> others.forEach(other -> world.wires().barConnections(SICK, other));
            case DEAF -> others.forEach(other -> world.wires().barConnections(other, SICK));
            case HUNG_LOG -> host.machine.hangLog(HANG);
            case HUNG_STORE -> host.machine.hangStore(HANG);
        }
        world.runFor(Duration.ofSeconds(3));
    }

    private Health health() {
        Map<String, NodeStatus> answers = new TreeMap<>();
        cluster.running().forEach(host -> answers.put(host.info().getApi(), host.status()));
        return new Health(answers);
    }

    private void await(String what, BooleanSupplier condition) {
        assertThat(world.runUntilSeen(condition, A_WHILE))
                .as("%s%n%s", what, cluster)
                .isTrue();
    }
}
