package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.local.LocalCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ReplaceTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5);

    private final LocalCluster nodes = cluster.nodes();

    @Test
    void oneCommandUnderLoadGivesEveryGroupFiveMembersAgain() {
        try (Load load = new Load(cluster, 20)) {
            String empty = nodes.node(nodes.addNode()).api();
            assertThat(landfall("replace", 0, empty, "--cluster", cluster.addresses())
                            .error())
                    .contains("node 0 is running");
            nodes.kill(0);
            load.awaitMore(500);

            for (int repeat = 0; repeat < 2; repeat++) {
                landfall("replace", 0, empty, "--cluster", cluster.addresses()).succeeded();
                assertEveryGroupHas(1, 2, 3, 4, 5);
            }

            // The old node comes back with its disk, and must do no harm.
            nodes.start(0);
            load.awaitMore(500);
            Await.during(
                    "the old node leads nothing",
                    Duration.ofSeconds(3),
                    () -> cluster.status(0).getGroupsLed() == 0);
            nodes.kill(0);
            nodes.retire(0);

            nodes.kill(1);
            landfall("cluster", "replace", 1, "--dir", nodes.dir()).succeeded();
            assertEveryGroupHas(2, 3, 4, 5, 6);
            assertThat(nodes.members()).containsExactly(2, 3, 4, 5, 6);

            // Now the new nodes are needed, also after a crash and for a new collection.
            nodes.killAll();
            List.of(4, 5, 6).forEach(nodes::launch);
            load.awaitMore(200);
            assertThat(cluster.client().createCollection("later").getMembersList())
                    .containsExactlyInAnyOrder(2, 3, 4, 5, 6);
            load.verify();
        }
    }

    private void assertEveryGroupHas(Integer... voters) {
        assertThat(nodes.health().groups())
                .hasSizeGreaterThan(20)
                .allSatisfy(group -> assertThat(group.voters()).as(group.name()).containsExactlyInAnyOrder(voters));
    }
}
