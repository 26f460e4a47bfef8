package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.local.LocalCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// After a power cut one machine never comes back.
class DeadMachineTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5);

    private static final int DEAD = 4;
    private static final List<Integer> OTHERS = List.of(0, 1, 2, 3);

    private final LocalCluster nodes = cluster.nodes();

    @Test
    void aSecondPowerCutNeedsASecondOrderAndTheNodeCanThenBeReplaced() {
        try (Load load = new Load(cluster, 4)) {
            cluster.awaitFullStrength();
            cutThePower();
            Await.until(
                    "they wait for the dead node",
                    () -> nodes.health().waitingFor().equals(List.of(DEAD)));
            landfall("proceed-without", DEAD, "--cluster", cluster.addresses()).succeeded();
            load.awaitMore(200);

            cutThePower();
            Await.until(
                    "they ask about other nodes",
                    () -> landfall("status", "--cluster", cluster.addresses())
                            .out()
                            .contains("landfall proceed-without " + DEAD));
            landfall("proceed-without", DEAD, "--cluster", cluster.addresses()).succeeded();
            load.awaitMore(200);

            landfall("cluster", "replace", DEAD, "--dir", nodes.dir()).succeeded();
            assertThat(cluster.voters().values()).containsOnly(List.of(0, 1, 2, 3, 5));
            cluster.awaitFullStrength();
            load.verify();
        }
    }

    private void cutThePower() {
        nodes.killAll();
        nodes.members().forEach(nodes::forgetPosition);
        cluster.start(OTHERS);
    }
}
