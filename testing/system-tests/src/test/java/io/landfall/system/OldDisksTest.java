package io.landfall.system;

import static io.landfall.system.TestCluster.unique;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.landfall.api.NodeStatus;
import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import io.landfall.client.Outcome;
import io.landfall.local.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// A node that comes back with an old or empty disk catches up, with no operator, before it votes.
class OldDisksTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5);

    enum Disk {
        EMPTY,
        COPIED_WHILE_STOPPED,
        COPIED_WHILE_RUNNING
    }

    private final LocalCluster nodes = cluster.nodes();

    @ParameterizedTest
    @EnumSource
    void itCatchesUpUnderLoadAndThenCounts(Disk disk, @TempDir Path copy) {
        try (Load load = new Load(cluster, 4)) {
            copy(2, disk, copy);
            load.awaitMore(500);

            swapIn(2, disk, copy);
            nodes.start(2);
            nodes.awaitServing(2);
            cluster.awaitFullStrength();

            nodes.kill(0);
            nodes.kill(4);
            load.awaitMore(200);
            load.verify();
        }
    }

    /// Nodes 0, 1 and 2 store a booking. Node 2 forgets it. If it could vote, 2, 3 and 4 would go on without it.
    @ParameterizedTest
    @EnumSource
    void itCannotHelpAMajorityForgetACommit(Disk disk, @TempDir Path copy) {
        String orders = cluster.newCollection("orders");
        String id = unique("booking");
        cluster.awaitFullStrength();
        copy(2, disk, copy);
        nodes.kill(3);
        nodes.kill(4);
        Outcome outcome = cluster.client().transact(id, tx -> tx.add(orders, "n", 1));
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        nodes.killAll();

        swapIn(2, disk, copy);
        List.of(2, 3, 4).forEach(nodes::launch);
        List.of(2, 3, 4).forEach(nodes::start);

        Landfall impatient = cluster.clientOf(3).withDeadline(Duration.ofSeconds(6));
        var resolved = impatient.async().resolve(outcome.id());
        assertThatExceptionOfType(LandfallException.class).isThrownBy(() -> impatient.read(orders, "n"));
        assertThat(resolved.join()).isInstanceOf(Outcome.Pending.class);
        assertThat(cluster.status(2).getState()).isNotEqualTo(NodeStatus.State.SERVING);

        nodes.up();
        assertThat(cluster.clientOf(2).read(orders, "n").getTransaction()).isEqualTo(outcome.id());
        assertThat(cluster.clientOf(2).resolve(outcome.id())).isEqualTo(outcome);
    }

    @Test
    void twoBadDisksAtOnceAreHealed(@TempDir Path copy) {
        try (Load load = new Load(cluster, 4)) {
            copy(1, Disk.COPIED_WHILE_RUNNING, copy);
            load.awaitMore(500);

            swapIn(1, Disk.COPIED_WHILE_RUNNING, copy);
            swapIn(3, Disk.EMPTY, copy);
            nodes.up();

            cluster.awaitFullStrength();
            load.awaitMore(200);
            load.verify();
        }
    }

    private void copy(int node, Disk disk, Path to) {
        switch (disk) {
            case EMPTY -> {}
            case COPIED_WHILE_RUNNING -> nodes.copyData(node, to);
            case COPIED_WHILE_STOPPED -> {
                nodes.kill(node);
                nodes.copyData(node, to);
                nodes.up();
            }
        }
    }

    private void swapIn(int node, Disk disk, Path copy) {
        nodes.kill(node);
        if (disk == Disk.EMPTY) {
            nodes.wipe(node);
        } else {
            nodes.restoreData(node, copy);
        }
    }
}
