package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.DrainRequest;
import io.landfall.api.NodeStatus;
import io.landfall.simulator.NodeRecoveryTest.Scene;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A drain waits for no node that has missed an earlier one.
/// All times are simulated.
class SuccessiveDrainsTest {
    private static final Duration A_WHILE = Duration.ofSeconds(15);

    @SuppressWarnings("NullAway.Init") // Each test forms its own.
    private Scene scene;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aNodeThatCaughtUpAndLeftIsNotWaitedForAgain(int seed) {
        formWithout(seed, 3, 4);
        drain(4);
        await("node 4 is retired", () -> isRetired(4), A_WHILE);
        Host returned = scene.cluster.host(3);
        returned.start();
        await("node 3 serves", () -> returned.status().getState() == NodeStatus.State.SERVING, A_WHILE);
        drain(3);
        await("node 3 is retired", () -> isRetired(3) && returned.status().getGroupsHeld() == 0, A_WHILE);
        returned.machine.losePower();

        restartTheDirectorysLeader();
        scene.world.runFor(A_WHILE);
        drain(0);

        await("node 0 is retired", () -> isRetired(0), Simulation.PATIENCE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void twoDrainsDoNotWaitForADeadNode(int seed) {
        formWithout(seed, 4);
        IntStream.of(0, 1).forEach(this::drain);

        await("both are retired", () -> isRetired(0) && isRetired(1), A_WHILE.multipliedBy(2));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void norForARetiredOneWhileTheDirectoryChangesItsLeader(int seed) {
        formWithout(seed, 4);
        drain(4);
        await("node 4 is retired", () -> isRetired(4), A_WHILE);
        IntStream.of(0, 1).forEach(this::drain);

        for (int leaders = 0; leaders < 3; leaders++) {
            restartTheDirectorysLeader();
            scene.world.runFor(A_WHILE);
        }

        await("both are retired", () -> isRetired(0) && isRetired(1), A_WHILE);
    }

    private void formWithout(int seed, int... dead) {
        scene = new Scene(seed, 5);
        IntStream.of(dead).forEach(node -> scene.cluster.host(node).machine.losePower());
        IntStream.range(0, 3).forEach(_ -> scene.operator.join());
        scene.world.runFor(A_WHILE);
    }

    private void restartTheDirectorysLeader() {
        await(
                "the directory has a leader",
                () -> scene.cluster.running().stream().anyMatch(this::leads),
                A_WHILE);
        for (Host leader : scene.cluster.running().stream().filter(this::leads).toList()) {
            leader.machine.crash();
            leader.start();
        }
    }

    private boolean leads(Host host) {
        return host.status().getGroupsList().stream()
                .anyMatch(group -> group.getName().equals("directory/0") && group.getLeader() == host.id());
    }

    private void drain(int node) {
        var _ = scene.cluster
                .host(2)
                .nodeService()
                .drain(DrainRequest.newBuilder().setNode(node).setForce(true).build());
    }

    private boolean isRetired(int id) {
        return scene.cluster.running().stream()
                .flatMap(host -> host.status().getNodesList().stream())
                .anyMatch(node -> node.getId() == id && node.getRetired());
    }

    private void await(String what, BooleanSupplier condition, Duration limit) {
        assertThat(scene.world.runUntilSeen(condition, limit))
                .as("%s:%n%s", what, scene.cluster)
                .isTrue();
    }
}
