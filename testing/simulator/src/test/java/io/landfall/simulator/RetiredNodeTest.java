package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import io.landfall.api.DrainRequest;
import io.landfall.api.JoinRequest;
import io.landfall.api.NodeStatus;
import io.landfall.api.ReplaceRequest;
import io.landfall.api.Retention;
import io.landfall.server.NodeService;
import io.landfall.server.common.NodeSettings;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RetiredNodeTest {
    private final World world = new World(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            world,
            new Plan(
                    6,
                    2,
                    List.of(),
                    0,
                    0,
                    0,
                    List.of(),
                    Duration.ZERO,
                    Duration.ZERO,
                    1 << 20,
                    NodeSettings.defaults(),
                    false));

    @AfterEach
    void stop() {
        cluster.switchOff();
    }

    /// It is not told of revocations, so it could pass on those of a revoked token.
    @Test
    void aRetiredNodePassesOnNoOrder() {
        cluster.members().forEach(Host::start);
        world.runFor(Duration.ofSeconds(12));
        var _ = cluster.host(0)
                .nodeService()
                .drain(DrainRequest.newBuilder().setNode(5).build());
        world.runFor(Duration.ofSeconds(60));
        assertThat(cluster.host(5).status().getState()).isEqualTo(NodeStatus.State.RETIRED);

        NodeService retired = cluster.host(5).nodeService();
        List<CompletableFuture<Void>> orders = List.of(
                retired.retain(Retention.newBuilder()
                        .setChanges(Durations.fromSeconds(1))
                        .build()),
                retired.revoke("token", "", true),
                retired.join(
                        JoinRequest.newBuilder().setNode(cluster.newAddresses()).build()),
                retired.replace(ReplaceRequest.newBuilder()
                        .setDead(1)
                        .setReplacement(cluster.newAddresses())
                        .build()),
                retired.drain(DrainRequest.newBuilder().setNode(2).build()));
        world.runFor(Duration.ofSeconds(10));

        assertThat(orders).allSatisfy(order -> assertThat(order.exceptionNow()).hasMessageContaining("is retired"));
        assertThat(cluster.host(0).status().getRetention().getChanges().getSeconds())
                .isZero();
    }

    @Test
    void aRetiredNodeConfirmsARevocationThatAMemberHasRecorded() {
        cluster.members().forEach(Host::start);
        world.runFor(Duration.ofSeconds(12));
        var _ = cluster.host(0)
                .nodeService()
                .drain(DrainRequest.newBuilder().setNode(5).build());
        world.runFor(Duration.ofSeconds(60));
        assertThat(cluster.host(5).status().getState()).isEqualTo(NodeStatus.State.RETIRED);
        NodeService retired = cluster.host(5).nodeService();

        // Its own poll could come just in time for one of them.
        for (String token : List.of("first", "second")) {
            CompletableFuture<Void> recorded = cluster.host(0).nodeService().revoke(token, "", true);
            world.runFor(Duration.ofSeconds(1));
            assertThat(recorded).isCompleted();
            CompletableFuture<Void> confirmed = retired.revoke(token, "", true);
            world.runFor(Duration.ofSeconds(1));
            assertThat(confirmed).isCompleted();
            assertThat(retired.isRevoked(token)).isTrue();
        }
    }
}
