package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.DrainRequest;
import io.landfall.api.JoinRequest;
import io.landfall.api.NodeInfo;
import io.landfall.api.ReplaceRequest;
import io.landfall.server.NodeService;
import io.landfall.simulator.NodeRecoveryTest.Scene;
import io.landfall.simulator.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// A true list of addresses must never fit a cluster of former nodes. All times are simulated.
class ReusedAddressesTest {
    private static final Duration A_WHILE = Duration.ofSeconds(30);

    private final Scene scene = new Scene(1, 5);

    @Test
    void noNewNodeGetsAnApiAddressThatARetiredOneHasEverHad() {
        NodeInfo first = host(0).info().toBuilder().clearId().build();
        NodeInfo last = scene.cluster.newAddresses();
        restartAt(0, last);
        scene.world.runFor(A_WHILE);
        replaceByANewNode(0);

        NodeService node = host(4).nodeService();
        List<CompletableFuture<Void>> orders = List.of(
                node.join(JoinRequest.newBuilder().setNode(first).build()),
                node.join(JoinRequest.newBuilder().setNode(last).build()),
                node.replace(ReplaceRequest.newBuilder()
                        .setDead(1)
                        .setReplacement(last)
                        .build()));
        scene.world.runFor(A_WHILE);

        assertThat(orders)
                .allSatisfy(order ->
                        assertThat(order.exceptionNow()).hasMessageContaining("node 0 once had that API address"));
    }

    @Test
    void noNewNodeGetsAnotherSpellingOfARetiredOnesApiAddress() {
        restartAt(0, host(0).info().toBuilder().setApi("127.0.0.1:7400").build());
        scene.world.runFor(A_WHILE);
        replaceByANewNode(0);

        List<CompletableFuture<Void>> orders = Stream.of("localhost:7400", "LocalHost.:7400", "[::1]:7400")
                .map(api -> scene.cluster.newAddresses().toBuilder().setApi(api))
                .map(fresh -> host(4).nodeService()
                        .join(JoinRequest.newBuilder().setNode(fresh).build()))
                .toList();
        scene.world.runFor(A_WHILE);

        assertThat(orders)
                .allSatisfy(order ->
                        assertThat(order.exceptionNow()).hasMessageContaining("node 0 once had that API address"));
    }

    @Test
    void aMemberThatMovesToARetiredNodesApiAddressStops() {
        replaceByANewNode(0);
        NodeInfo own = host(5).info();

        restartAt(5, own.toBuilder().setApi(host(0).info().getApi()).build());
        host(5).machine
                .process()
                .stopsOn(thrown -> String.valueOf(thrown.getMessage()).contains("API address of node 0"));
        scene.world.runFor(A_WHILE);

        assertThat(host(5).machine.isUp()).isFalse();
        assertThat(host(4).status().getNodes(5).getApi()).isEqualTo(own.getApi());
    }

    @Test
    void oldDisksAtTheirSuccessorsAddressesStartNoFormerCluster() {
        scene.world.runFor(A_WHILE);
        List<Integer> leavers = List.of(0, 1, 2);
        List<Machine.Image> copies =
                leavers.stream().map(node -> host(node).machine.copyDisk()).toList();
        leavers.forEach(this::replaceByANewNode);
        scene.cluster.timer().stop();
        scene.cluster.switchOff();
        for (int node : leavers) {
            host(node).machine.restoreDisk(copies.get(node));
            host(node)
                    .moveTo(host(node).info().toBuilder()
                            .setApi(host(5 + node).info().getApi())
                            .build());
        }
        List.of(3, 4).forEach(node -> host(node).machine.wipeDisk());
        List<Host> founders = scene.cluster.members().subList(0, 5);
        founders.forEach(Host::start);
        scene.world.runFor(A_WHILE);

        founders.forEach(host -> scene.cluster.timer().offer(host, founders, false));
        scene.world.runFor(A_WHILE);

        assertThat(scene.cluster.groupsWithALeader()).isEmpty();
        assertThat(scene.cluster.timer().lastRefusal()).contains("is node 0, which the cluster knows as");
    }

    private void replaceByANewNode(int node) {
        scene.operator.join();
        scene.world.runFor(A_WHILE);
        var _ = host(4).nodeService()
                .drain(DrainRequest.newBuilder().setNode(node).setForce(true).build());
        scene.world.runFor(A_WHILE);
        assertThat(host(4).status().getNodes(node).getRetired()).as("the scene").isTrue();
    }

    private void restartAt(int node, NodeInfo addresses) {
        host(node).machine.crash();
        host(node).moveTo(addresses);
        host(node).start();
    }

    private Host host(int node) {
        return scene.cluster.host(node);
    }
}
