package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.GroupStatus;
import io.landfall.api.NodeStatus;
import io.landfall.api.Retention;
import io.landfall.checker.Conditions;
import io.landfall.checker.History;
import io.landfall.core.directory.Catalog;
import io.landfall.core.message.MessageCodec;
import io.landfall.core.message.ToDirectory;
import io.landfall.core.wire.Decoder;
import io.landfall.replication.net.Network;
import io.landfall.simulator.world.ProcessWatcher;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogCacheTest {
    private static final Duration A_WHILE = Duration.ofSeconds(10);
    private static final int GROUPS = 300;

    /// The history goes in pages, here three of them.
    @Test
    void aNodeThatJoinsGetsAllOfALongHistory() {
        World world = new World(1);
        Plan plan = Plans.idle(1, List.of());
        SimulatedCluster cluster = new SimulatedCluster(world, plan);
        Diary diary = new Diary(world, History.builder(Conditions.ANY_FAULTS), null);
        cluster.members().forEach(Host::start);
        assertThat(world.runUntil(cluster::isWhole, A_WHILE)).isTrue();
        Host old = cluster.host(0);
        while (old.status().getCatalogVersion() < 11_000) {
            for (int i = 0; i < 20; i++) {
                var _ = old.nodeService().retain(Retention.getDefaultInstance());
            }
            world.runFor(Duration.ofMillis(50));
        }

        new Operator(world, plan, cluster, new FaultBudget(cluster), diary).join();
        assertThat(world.runUntil(() -> cluster.members().size() == 6, A_WHILE)).isTrue();
        Host fresh = cluster.host(5);
        assertThat(world.runUntil(() -> fresh.status().getState() == NodeStatus.State.SERVING, A_WHILE))
                .isTrue();
        assertThat(fresh.status().getCatalogVersion()).isGreaterThan(11_000);
    }

    /// Each group's leader wants a fresh catalog before it changes its members, and a replacement moves them all.
    @Test
    void theGroupsOfANodeShareTheirFetches() {
        World world = new World(1);
        Plan plan = Plans.idle(1, List.of());
        SimulatedCluster cluster = new SimulatedCluster(world, plan);
        Set<List<Long>> fetches = new HashSet<>();
        world.watchProcesses(_ -> new ProcessWatcher() {
            @Override
            public void sent(int toNode, Network.Channel channel, int key, byte[] message) {
                if (channel == Network.Channel.APPLICATION && key == Catalog.DIRECTORY) {
                    Decoder in = new Decoder(message);
                    List<Long> asker = List.of(in.number(), in.signed(), in.number(), in.number());
                    var _ = in.flag();
                    if (MessageCodec.read(in) instanceof ToDirectory.Fetch) {
                        fetches.add(asker);
                    }
                }
            }
        });
        Diary diary = new Diary(world, History.builder(Conditions.ANY_FAULTS), null);
        SimulatedWorkload workload = new SimulatedWorkload(world, plan, new Calls(world, cluster, diary));
        cluster.members().forEach(Host::start);
        assertThat(world.runUntil(cluster::isWhole, A_WHILE)).isTrue();
        IntStream.range(0, GROUPS).forEach(number -> workload.create("c" + number));
        world.runFor(A_WHILE);
        assertThat(workload.collections()).as("the scene").hasSize(GROUPS);
        Host dead = cluster.host(4);
        dead.machine.losePower();
        world.runFor(A_WHILE);

        fetches.clear();
        assertThat(new Operator(world, plan, cluster, new FaultBudget(cluster), diary).replace(dead))
                .isTrue();
        assertThat(world.runUntilSeen(
                        () -> cluster.host(0).status().getGroupsList().stream()
                                .allMatch(group -> group.getVotersList().contains(5)),
                        A_WHILE.multipliedBy(6)))
                .isTrue();
        assertThat(fetches).hasSizeBetween(1, GROUPS / 3);
    }

    @Test
    void aNodeThatCrashesSoonAfterACollectionIsMadeKnowsItWithoutTheDirectory() {
        for (long seed = 0; seed < 8; seed++) {
            World world = new World(seed);
            Plan plan = Plan.draw(world);
            SimulatedCluster cluster = new SimulatedCluster(world, plan);
            Diary diary = new Diary(world, History.builder(Conditions.ANY_FAULTS), null);
            SimulatedWorkload workload = new SimulatedWorkload(world, plan, new Calls(world, cluster, diary));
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
