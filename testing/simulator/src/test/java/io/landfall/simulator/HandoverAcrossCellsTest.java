package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Call;
import io.landfall.api.ReadRequest;
import io.landfall.checker.Conditions;
import io.landfall.checker.History;
import io.landfall.server.common.NodeSettings;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/// All times are simulated.
class HandoverAcrossCellsTest {
    private final World world = new World(1);
    private final Plan plan = new Plan(
            10,
            2,
            List.of("c"),
            0,
            0,
            0,
            List.of(),
            Duration.ZERO,
            Duration.ZERO,
            1 << 20,
            NodeSettings.defaults(),
            false);
    private final SimulatedCluster cluster = new SimulatedCluster(world, plan);
    private final Calls calls =
            new Calls(world, cluster, new Diary(world, History.builder(Conditions.ANY_FAULTS), null));
    private long longestNanos;

    /// A gateway that is told nothing asks again after 700 ms.
    @Test
    void aCallerInAnotherCellIsToldOfTheNewLeader() {
        cluster.members().forEach(Host::start);
        new SimulatedWorkload(world, plan, calls).create("c");
        world.runFor(Duration.ofSeconds(20));
        cluster.members().stream()
                .filter(host -> host.status().getGroupsList().stream()
                        .noneMatch(group -> group.getName().equals("c")))
                .limit(3)
                .toList()
                .forEach(this::keepReading);
        for (Host host : cluster.members()) {
            host.nodeService().stepDown();
            world.runFor(Duration.ofSeconds(2));
        }
        cluster.switchOff();
        assertThat(Duration.ofNanos(longestNanos)).isPositive().isLessThan(Duration.ofMillis(600));
    }

    private void keepReading(Host via) {
        calls.send(
                via,
                Call.newBuilder()
                        .setDeadlineMillis(5_000)
                        .setRead(ReadRequest.newBuilder().setCollection("c").addKeys("k")),
                read -> {
                    longestNanos = Math.max(longestNanos, read.endNanos() - read.startNanos());
                    keepReading(via);
                });
    }
}
