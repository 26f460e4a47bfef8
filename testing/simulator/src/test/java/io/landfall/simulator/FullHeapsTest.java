package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.CreateCollectionRequest;
import io.landfall.api.NodeStatus;
import io.landfall.server.budget.Requester;
import io.landfall.server.common.NodeSettings;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/// Each node's heap holds ten groups, so eight may be created: the directory, a shard and six collections.
class FullHeapsTest {
    private final World world = new World(1);
    private final NodeSettings settings = settings(10);
    private final SimulatedCluster cluster = new SimulatedCluster(
            world,
            new Plan(5, 1, List.of(), 0, 0, 0, List.of(), Duration.ZERO, Duration.ZERO, 1 << 20, settings, false));

    @Test
    void aCollectionThatTheHeapsCannotHoldIsRefusedInWordsAlsoAfterARestart() {
        cluster.members().forEach(Host::start);
        world.runFor(Duration.ofSeconds(10));
        for (int i = 0; i < 6; i++) {
            assertThat(create("c" + i).hasCollection()).isTrue();
        }
        assertIsRefused(create("one-more"));

        cluster.members().forEach(host -> host.machine.losePower());
        cluster.members().forEach(Host::start);
        world.runFor(Duration.ofSeconds(20));
        assertIsRefused(create("one-more"));
        assertThat(create("c0").hasCollection()).as("one that exists").isTrue();
    }

    @Test
    void aNodeDoesNotStartWithAHeapThatIsTooSmallForItsGroups() {
        fillAndStopNode4();
        assertThatThrownBy(() -> startNode4With(7)).hasMessageContainingAll("too small for its 8 groups", "128 MiB");
    }

    @Test
    void norDoesItTakeThoseGroupsOnAnEmptyDisk() {
        fillAndStopNode4();
        cluster.host(4).machine.wipeDisk();
        assertThatThrownBy(() -> startNode4With(7)).hasMessageContaining("too small for its 8 groups");
    }

    @Test
    void aSmallerHeapThatHoldsItsGroupsWillDo() {
        fillAndStopNode4();
        assertThat(startNode4With(8).status().getState()).isEqualTo(NodeStatus.State.SERVING);
    }

    private void fillAndStopNode4() {
        cluster.members().forEach(Host::start);
        world.runFor(Duration.ofSeconds(10));
        for (int i = 0; i < 6; i++) {
            assertThat(create("c" + i).hasCollection()).isTrue();
        }
        world.runFor(Duration.ofSeconds(10));
        cluster.host(4).machine.crash();
    }

    private Host startNode4With(int mostGroups) {
        Host old = cluster.host(4);
        Host next = new Host(world, old.machine, old.info(), settings(mostGroups), cluster);
        next.start();
        world.runFor(Duration.ofSeconds(40));
        return next;
    }

    private static NodeSettings settings(int mostGroups) {
        NodeSettings usual = NodeSettings.defaults();
        return new NodeSettings(
                usual.protocol(),
                usual.raft(),
                usual.maxTimeout(),
                usual.maxHold(),
                usual.balancing().withMostGroups(mostGroups),
                usual.relaying());
    }

    private static void assertIsRefused(Answer answer) {
        assertThat(answer.getFailure().getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT.value());
        assertThat(answer.getFailure().getMessage()).contains("no room for another collection", "larger heaps");
    }

    private Answer create(String name) {
        List<Answer> answers = new ArrayList<>();
        Call call = Call.newBuilder()
                .setCreateCollection(CreateCollectionRequest.newBuilder().setName(name))
                .build();
        cluster.host(0).nodeService().runnerFor(new Requester(1)).call(List.of(call), answers::add);
        world.runUntil(() -> !answers.isEmpty(), Duration.ofSeconds(20));
        return answers.getFirst();
    }
}
