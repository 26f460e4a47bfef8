package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.Answer;
import io.landfall.api.GroupStatus;
import io.landfall.api.NodeStatus;
import io.landfall.api.PreferLeadersRequest;
import io.landfall.local.Health;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/// Answers that are known to mislead, so each promise is expected to fail. All times are simulated.
class WrongAnswerIssuesTest {
    @AutoClose
    private final Scene scene = new Scene("a", "b");

    /// See "`status` overlooks followers that cannot reach each other" among the known issues.
    @Test
    void knownIssueStatusCountsFollowersThatCouldElectNobody() {
        List<Integer> preferred = List.of(0, 3);
        var _ = host(0).nodeService().preferLeaders(Scene.parse("zones: 'z0'", PreferLeadersRequest.class));
        scene.pass(60);
        List.of(1, 4).forEach(node -> scene.world.wires().cutBothWays(node, 2));
        scene.pass(20);
        assertThat(host(0).status().getGroupsList())
                .as("the scene")
                .allMatch(group -> preferred.contains(group.getLeader()));

        int tolerated = failuresTolerated();

        preferred.forEach(node -> host(node).machine.crash());
        scene.pass(30);
        assertThat(scene.cluster.groupsWithALeader()).as("after two failures").isEmpty();
        assertThatThrownBy(() -> assertThat(tolerated).isLessThan(2)).isInstanceOf(AssertionError.class);
    }

    /// See "`status` counts a restarted node that is still catching up" among the known issues.
    @Test
    void knownIssueStatusCountsANodeThatLacksMostOfTheLog() {
        host(4).machine.crash();
        scene.pass(5);
        String large = part("a", "actions { put { key: 'k' text: '" + "x".repeat(500_000) + "' } }");
        for (int writes = 0; writes < 100; writes++) {
            scene.commit(large);
        }
        scene.pass(1);
        List.of(0, 1, 2, 3).forEach(node -> scene.world.wires().delay(4, node, Duration.ofMillis(100)));
        host(4).start();
        assertThat(scene.world.runUntilSeen(() -> failuresTolerated() == 2, Simulation.PATIENCE))
                .as("the scene")
                .isTrue();

        long applied = appliedIndex(4);
        long committed = appliedIndex(0);

        assertThatThrownBy(() -> assertThat(applied).isGreaterThan(committed / 2))
                .isInstanceOf(AssertionError.class);
    }

    /// See "A reservation that is extended by hand gives nothing back" among the known issues.
    @Test
    void knownIssueAReservationThatIsPutAgainLosesItsAdd() {
        String reservation = "actions { put { key: 'hold' text: 'reserved 2 of lane' ttl { seconds: 5 } %s } }";
        scene.commit(part(
                "a", put("lane", 8, "") + reservation.formatted("on_expiry { collection: 'a' key: 'lane' delta: 2 }")));
        scene.commit(part("a", reservation.formatted("")));
        scene.pass(20);

        List<String> keys = scene.keys("a");

        assertThat(keys).as("the reservation has lapsed").hasSize(1);
        assertThatThrownBy(() -> assertThat(keys).containsExactly("lane=10")).isInstanceOf(AssertionError.class);
    }

    /// See "A bare revision of another cluster is accepted" among the known issues.
    @Test
    void knownIssueAFollowerOfAnotherClusterSkipsChanges() {
        long saved = scene.submit(part("a", put("old", 1, "")))
                .getOutcome()
                .getParts(0)
                .getRevision();
        try (Scene replacement = new Scene("a")) {
            replacement.commit(part("a", put("skipped", 1, "")));
            replacement.commit(part("a", put("seen", 1, "")));

            Answer page = replacement.call("changes { collection: 'a' after: " + saved + " }");

            assertThat(page.toString()).doesNotContain("skipped");
            assertThatThrownBy(() -> assertThat(page.hasFailure()).isTrue()).isInstanceOf(AssertionError.class);
        }
    }

    private Host host(int node) {
        return scene.cluster.host(node);
    }

    private long appliedIndex(int node) {
        return host(node).status().getGroupsList().stream()
                .filter(group -> group.getName().equals("a"))
                .mapToLong(GroupStatus::getAppliedIndex)
                .findFirst()
                .orElseThrow();
    }

    private int failuresTolerated() {
        Map<String, NodeStatus> answers = new TreeMap<>();
        scene.cluster.running().forEach(host -> answers.put(host.info().getApi(), host.status()));
        return new Health(answers).failuresTolerated();
    }
}
