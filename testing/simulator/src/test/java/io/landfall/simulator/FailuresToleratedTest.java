package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.GroupStatus;
import io.landfall.api.NodeStatus;
import io.landfall.api.PreferLeadersRequest;
import io.landfall.local.Health;
import io.landfall.server.api.Readiness;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// `status` and the console never overstate how many nodes may fail. All times are simulated.
class FailuresToleratedTest {
    @AutoClose
    private final Scene scene = new Scene("a", "b");

    @Test
    void followersThatCouldElectNobodyAreNotAllCounted() {
        List<Integer> preferred = List.of(0, 3);
        var _ = host(0).nodeService().preferLeaders(Scene.parse("zones: 'z0'", PreferLeadersRequest.class));
        scene.pass(60);
        List.of(1, 4).forEach(node -> scene.world.wires().cutBothWays(node, 2));
        scene.pass(20);
        assertThat(host(0).status().getGroupsList())
                .as("the scene")
                .allMatch(group -> preferred.contains(group.getLeader()));

        assertThat(health().failuresTolerated()).isEqualTo(1);
        assertThat(toleratedInTheConsole()).isEqualTo(1);
        assertThat(health().brokenLinks()).get().asString().contains("nodes [1, 4] cannot call node 2");

        preferred.forEach(node -> host(node).machine.crash());
        scene.pass(30);
        assertThat(scene.cluster.groupsWithALeader()).as("after two failures").isEmpty();
    }

    @Test
    void aLinkThatIsMendedCountsAgain() {
        scene.world.wires().cutBothWays(1, 2);
        scene.pass(20);
        assertThat(health().brokenLinks()).as("the scene").isPresent();

        scene.world.wires().heal();
        scene.pass(10);

        assertThat(health().failuresTolerated()).isEqualTo(2);
        assertThat(health().brokenLinks()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatLacksMostOfTheLogIsNotCounted(boolean inTheConsole) {
        returnFarBehind(List.of(4), 100);
        assertThat(scene.world.runUntilSeen(
                        () -> (inTheConsole ? toleratedInTheConsole() : health().failuresTolerated()) == 2,
                        Simulation.PATIENCE))
                .as("the scene")
                .isTrue();

        long applied = appliedIndex(4);
        long committed = appliedIndex(0);

        assertThat(applied).isGreaterThan(committed * 9 / 10);
    }

    @Test
    void theMetricAndReadinessCountBothOfTwoNodesThatLag() {
        returnFarBehind(List.of(3, 4), 300);
        long committed = appliedIndex(0);
        int looks = 0;

        for (scene.pass(2); Math.max(appliedIndex(3), appliedIndex(4)) < committed * 3 / 4; scene.pass(0.05)) {
            looks += host(3).status().getState() == NodeStatus.State.SERVING ? 1 : 0;
            assertThat(leastThatANodeTolerates()).isZero();
            assertThat(List.of(3, 4))
                    .noneMatch(node -> Readiness.servesMost(host(node).status()));
        }

        assertThat(looks).as("the scene").isGreaterThan(5);
        assertThat(scene.world.runUntilSeen(() -> leastThatANodeTolerates() == 2, Simulation.PATIENCE))
                .isTrue();
        assertThat(appliedIndex(4)).isGreaterThan(committed * 9 / 10);
    }

    private int leastThatANodeTolerates() {
        return scene.cluster.running().stream()
                .mapToInt(host -> host.status().getFailuresTolerated())
                .min()
                .orElseThrow();
    }

    private void returnFarBehind(List<Integer> nodes, int delayMillis) {
        nodes.forEach(node -> host(node).machine.crash());
        scene.pass(5);
        String large = part("a", "actions { put { key: 'k' text: '" + "x".repeat(500_000) + "' } }");
        for (int writes = 0; writes < 100; writes++) {
            scene.commit(large);
        }
        scene.pass(1);
        for (int away : nodes) {
            IntStream.range(0, 5)
                    .filter(node -> !nodes.contains(node))
                    .forEach(node -> scene.world.wires().delay(away, node, Duration.ofMillis(delayMillis)));
            host(away).start();
        }
    }

    private long appliedIndex(int node) {
        return host(node).status().getGroupsList().stream()
                .filter(group -> group.getName().equals("a"))
                .mapToLong(GroupStatus::getAppliedIndex)
                .findFirst()
                .orElseThrow();
    }

    private Health health() {
        Map<String, NodeStatus> answers = new TreeMap<>();
        scene.cluster.running().forEach(host -> answers.put(host.info().getApi(), host.status()));
        return new Health(answers);
    }

    private int toleratedInTheConsole() {
        var overview = host(0).nodeService().overview();
        assertThat(scene.world.runUntil(overview::isDone, Simulation.PATIENCE)).isTrue();
        return overview.join().getFailuresTolerated();
    }

    private Host host(int node) {
        return scene.cluster.host(node);
    }
}
