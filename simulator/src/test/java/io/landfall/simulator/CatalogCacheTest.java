package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.GroupStatus;
import io.landfall.checker.Conditions;
import io.landfall.checker.History;
import io.landfall.simulator.world.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CatalogCacheTest {
    private static final Duration A_WHILE = Duration.ofSeconds(10);

    @Test
    void aNodeThatCrashesSoonAfterACollectionIsMadeKnowsItWithoutTheDirectory() {
        for (long seed = 0; seed < 8; seed++) {
            World world = new World(seed);
            Plan plan = Plan.draw(world);
            Cluster cluster = new Cluster(world, plan);
            Diary diary = new Diary(world, History.builder(Conditions.ANY_FAULTS), null);
            Workload workload = new Workload(world, plan, new Calls(world, cluster, diary));
            cluster.members().forEach(Host::start);
            assertThat(world.runUntil(cluster::isWhole, A_WHILE)).isTrue();
            workload.create("newest");
            assertThat(world.runUntil(() -> !workload.collections().isEmpty(), A_WHILE))
                    .isTrue();
            world.runFor(Duration.ofMillis(500));

            Host host = cluster.host(0);
            host.machine.crash();
            world.wires().isolate(host.id());
            host.start();
            world.runFor(Duration.ofSeconds(1));
            assertThat(host.status().getGroupsList())
                    .as("seed %d", seed)
                    .extracting(GroupStatus::getName)
                    .contains("newest");
            cluster.switchOff();
        }
    }
}
