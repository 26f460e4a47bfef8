package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.DrainRequest;
import io.landfall.api.ReplaceRequest;
import io.landfall.core.directory.BalancingSettings;
import io.landfall.server.catalog.CatalogCache;
import io.landfall.server.common.NodeSettings;
import io.landfall.simulator.NodeRecoveryTest.Scene;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A dead node that a group has replaced must not hold up its cold start. All times are simulated.
class ReplacedMemberTest {
    private static final Duration A_WHILE = Duration.ofSeconds(15);
    private static final Duration REPLACE_AFTER = Duration.ofSeconds(30);

    @SuppressWarnings("NullAway.Init") // Each test forms its own.
    private Scene scene;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aGroupWithTwoLostDisksDoesNotWaitForANodeThatItHasReplaced(int seed) {
        placeEveryGroupOnADeadNode(seed);
        scene.operator.join();
        scene.world.runFor(REPLACE_AFTER.multipliedBy(3));
        scene.cluster.retire(scene.cluster.host(4));
        assertThatEveryGroupStartsWithTwoEmptyDisks(0, 1, 2, 3, 6);
    }

    /// The group's disks look the same as if it had moved to node 5 and back, so only the directory can tell.
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void norDoesItIfTheMemberThatWasToLeaveHasStayed(int seed) {
        placeEveryGroupOnADeadNode(seed);
        var _ = scene.cluster
                .host(0)
                .nodeService()
                .drain(DrainRequest.newBuilder().setNode(4).setCancel(true).build());
        scene.world.runFor(REPLACE_AFTER.multipliedBy(3));
        assertThatEveryGroupStartsWithTwoEmptyDisks(0, 1, 2, 3, 4);
    }

    /// See "A group can wait for a node that has just left it" among the known issues. But for the moment of the
    /// power cut, this is [#norDoesItIfTheMemberThatWasToLeaveHasStayed].
    @Test
    void knownIssueItWaitsIfTheDirectoryHasYetToRecordThatTheMoveEnded() {
        placeEveryGroupOnADeadNode(1);
        Host host = scene.cluster.host(2);
        var _ = host.nodeService()
                .drain(DrainRequest.newBuilder().setNode(4).setCancel(true).build());
        BooleanSupplier hasLeft = () ->
                CatalogCache.saved(
                                host.node().orElseThrow().identity(),
                                host.machine.process().store())
                        .groups()
                        .stream()
                        .noneMatch(group -> group.members().contains(5));
        assertThat(hasLeft.getAsBoolean()).as("the scene").isFalse();
        assertThat(scene.world.runUntilSeen(hasLeft, REPLACE_AFTER.multipliedBy(3)))
                .as("the scene")
                .isTrue();

        restartWithTwoEmptyDisks(0, 1, 2, 3, 4);

        assertThatThrownBy(scene::resumeOnceItAsks).isInstanceOf(AssertionError.class);
        assertThat(scene.cluster.awaitedIds()).as("why it never asks").containsExactly(5);
    }

    /// Node 5 dies before it has taken part, so no member's disk shows that it came and went.
    private void placeEveryGroupOnADeadNode(int seed) {
        NodeSettings usual = NodeSettings.defaults();
        BalancingSettings balancing =
                new BalancingSettings(REPLACE_AFTER, 8, usual.balancing().leastLoad());
        scene = new Scene(
                seed,
                5,
                new NodeSettings(
                        usual.protocol(),
                        usual.raft(),
                        usual.maxTimeout(),
                        usual.maxHold(),
                        balancing,
                        usual.relaying()));
        scene.workload.create("orders");
        scene.world.runFor(A_WHILE);
        var _ = scene.cluster
                .host(0)
                .nodeService()
                .replace(ReplaceRequest.newBuilder()
                        .setDead(4)
                        .setReplacement(scene.cluster.newAddresses())
                        .build());
        scene.world.runFor(A_WHILE);
    }

    private void assertThatEveryGroupStartsWithTwoEmptyDisks(Integer... voters) {
        restartWithTwoEmptyDisks(voters);
        scene.resumeOnceItAsks();
        scene.world.runFor(A_WHILE);
        assertThat(scene.cluster.awaitedIds()).isEmpty();
        assertThat(scene.cluster.groupsWithALeader()).hasSize(3);
    }

    private void restartWithTwoEmptyDisks(Integer... voters) {
        assertThat(scene.cluster.voters().values())
                .as("the scene")
                .hasSize(3)
                .allSatisfy(hosts -> assertThat(hosts).extracting(Host::id).containsExactlyInAnyOrder(voters));
        scene.cluster.switchOff();
        List.of(0, 1).forEach(node -> scene.cluster.host(node).machine.wipeDisk());
        List.of(voters).forEach(node -> scene.cluster.host(node).start());
    }
}
