package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.NodeStatus;
import io.landfall.local.Health;
import io.landfall.local.LocalCluster;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class GrowingTest {
    @RegisterExtension
    static final TestCluster cluster =
            new TestCluster(5, settings -> settings.withLedgerShards(4).withNodeOptions("--replace-after", "5"));

    private final LocalCluster nodes = cluster.nodes();

    @Test
    void nodesJoinDrainAndAreReplacedUnderLoadWithNoGroupShortOfAVoter() {
        try (Load load = new Load(cluster, 6)) {
            assertThat(landfall("drain", 0, "--dir", nodes.dir()).error()).contains("join another node first");

            landfall("cluster", "add", "--dir", nodes.dir()).succeeded();
            // The next one joins by itself, through the newest node.
            var usual = nodes.settings();
            nodes.setSettings(usual.withNodeOptions("--join", nodes.node(5).api()));
            nodes.addNode();
            nodes.setSettings(usual);
            Await.until("both new nodes hold and lead groups", () -> {
                assertThat(nodes.health().groups())
                        .allMatch(group -> group.voters().size() >= 5);
                return Stream.of(5, 6).map(cluster::status).allMatch(GrowingTest::hasItsShare);
            });

            landfall("drain", 0, "--dir", nodes.dir()).succeeded();
            assertThat(voters()).doesNotContain(0);
            nodes.kill(0);
            nodes.retire(0);
            assertThat(nodes.health().groups()).allMatch(group -> group.spare() >= 2);

            nodes.kill(1);
            nodes.retire(1);
            Await.until("others take the dead node's groups", () -> !voters().contains(1));
            cluster.awaitFullStrength();

            // One founder is left, so the new nodes must really hold the data.
            nodes.kill(2);
            nodes.kill(3);
            load.awaitMore(200);
            nodes.start(2);
            nodes.start(3);
            load.verify();
        }
    }

    private static boolean hasItsShare(NodeStatus node) {
        return node.getGroupsHeld() >= 5 && node.getGroupsLed() > 0 && node.getGroupsMoving() == 0;
    }

    private List<Integer> voters() {
        return nodes.health().groups().stream()
                .map(Health.Group::voters)
                .flatMap(List::stream)
                .toList();
    }
}
