package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.landfall.api.DrainRequest;
import io.landfall.api.FormRequest;
import io.landfall.api.JoinRequest;
import io.landfall.api.NodeStatus;
import io.landfall.server.common.NodeIdentity;
import io.landfall.server.common.NodeSettings;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/// A `Form` is for the very processes that it names. All times are simulated.
class FormingTest {
    @Test
    void aCopyOfTheFirstFormGivesAnEmptiedSuccessorNoRetiredId() {
        var scene = new NodeRecoveryTest.Scene(1, 6);
        Host successor = succeedAtItsAddress(scene, scene.cluster.host(5));
        successor.machine.losePower();
        successor.machine.wipeDisk();
        successor.distrust(Host.Trust.BAD);
        successor.start();
        SimulatedNode emptied = successor.node().orElseThrow();

        Throwable refusal = catchThrowable(() -> emptied.form(firstForm(scene.cluster)));

        assertThat(scene.world.runUntil(successor::isUp, Simulation.PATIENCE)).isTrue();
        assertThat(emptied.identity().node()).isEqualTo(6);
        assertThat(refusal).hasMessageContaining("another process");
        scene.awaitWhole();
        scene.cluster.switchOff();
    }

    @Test
    void foundersThatRestartBeforeTheFormArrivesLearnWhoTheyAreFromTheRest() {
        var scene = new NodeRecoveryTest.Scene(1, 5, NodeSettings.defaults(), _ -> {});
        for (Host host : scene.cluster.members().subList(0, 2)) {
            host.machine.crash();
            host.start();
        }

        assertThat(scene.world.runUntilSeen(scene.cluster::isWhole, Simulation.PATIENCE))
                .isTrue();
        scene.cluster.switchOff();
    }

    private static Host succeedAtItsAddress(NodeRecoveryTest.Scene scene, Host founder) {
        var operator = scene.cluster.host(0).nodeService();
        var _ = operator.drain(DrainRequest.newBuilder().setNode(founder.id()).build());
        assertThat(scene.world.runUntil(
                        () -> founder.status().getState() == NodeStatus.State.RETIRED, Simulation.PATIENCE))
                .isTrue();
        founder.machine.losePower();
        scene.cluster.retire(founder);
        // An empty node is known by its peer address, which is reused. The API's must be new.
        var addresses = founder.info().toBuilder().clearId().setApi("successor:7400");
        CompletableFuture<Void> joined =
                operator.join(JoinRequest.newBuilder().setNode(addresses).build());
        var _ = scene.world.runUntil(joined::isDone, Simulation.PATIENCE);
        assertThat(joined).isCompleted();
        Host successor = scene.cluster.add(addresses.setId(6).build());
        successor.start();
        scene.awaitWhole();
        return successor;
    }

    private static FormRequest firstForm(SimulatedCluster cluster) {
        NodeIdentity formed = cluster.host(0).node().orElseThrow().identity();
        return FormRequest.newBuilder()
                .setCluster(formed.cluster())
                .addAllNodes(formed.founders())
                .setLedgerShards(formed.ledgerShards())
                .build();
    }
}
