package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.Faults;
import io.landfall.local.LocalCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class InterruptedLocalCommandsTest {
    @RegisterExtension
    static final TestCluster cluster =
            new TestCluster(5, settings -> settings.withLedgerShards(2).withTestFaults(true));

    private static final List<Integer> SURVIVORS = List.of(1, 2, 3, 4);

    private final LocalCluster nodes = cluster.nodes();

    @Test
    void aReplaceCanBeRepeatedAndAnAddLeavesNothingThatMisleadsADrain() {
        nodes.kill(0);
        // The replacement cannot end while nobody reaches the new node.
        setFaults(
                Faults.newBuilder().addLinks(Faults.Link.newBuilder().setNode(5).setCut(true)));
        assertThatThrownBy(() -> nodes.replace(0, Duration.ZERO, _ -> {})).hasMessageContaining("still moving");
        Await.until(
                "all have heard of it",
                () -> SURVIVORS.stream()
                        .allMatch(node -> cluster.status(node).getNodes(0).getDraining()));
        // As after an `add` that was interrupted before it asked to join.
        int leftOver = nodes.addNode();

        assertThat(nodes.replace(0, Await.LIMIT, _ -> setFaults(Faults.newBuilder())))
                .isEqualTo(5);
        assertThat(nodes.members()).containsExactly(1, 2, 3, 4, 5, leftOver);

        // The next node gets that one's index as its ID.
        assertThat(nodes.node(nodes.join()).id()).isEqualTo(leftOver);

        assertThat(landfall("cluster", "drain", leftOver, "--dir", nodes.dir()).error())
                .contains("never joined");
        assertThat(nodes.health().nodes().get(leftOver)).matches(node -> !node.getDraining() && !node.getRetired());
        nodes.kill(leftOver);
        nodes.retire(leftOver);
    }

    private void setFaults(Faults.Builder faults) {
        SURVIVORS.forEach(node -> nodes.setFaults(node, faults.build()));
    }
}
