package io.landfall.system;

import static io.landfall.api.Faults.Stall.Step.COMMIT;
import static io.landfall.api.Faults.Stall.Step.PEND;
import static io.landfall.system.TestCluster.seconds;
import static io.landfall.system.TestCluster.stall;
import static io.landfall.system.TestCluster.unique;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Change;
import io.landfall.api.Faults;
import io.landfall.api.NodeStatus;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// `kill -9` may cost time, never a right answer.
class CrashTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5);

    private final Landfall landfall = cluster.client();

    @Test
    void killingEveryNodeUnderLoadLosesNothing() {
        try (Load load = new Load(cluster, 6)) {
            for (int crash = 0; crash < 2; crash++) {
                load.awaitMore(1000);
                cluster.nodes().killAll();
                cluster.nodes().up();
            }
            load.awaitMore(500);
            load.verify();
        }
    }

    @Test
    void bookingsGoOnWithoutTwoNodesAndAnyThreeRestartWithoutTheOthers() {
        try (Load load = new Load(cluster, 6)) {
            cluster.nodes().kill(0);
            cluster.nodes().kill(1);
            load.awaitMore(500);

            // Of those that come back, only node 2 has seen the latest bookings.
            cluster.nodes().killAll();
            List.of(0, 1, 2).forEach(cluster.nodes()::launch);
            load.awaitMore(500);
            load.verify();
        }
    }

    @Test
    void aSuccessorCommitsWhatADeadCoordinatorHadStaged() {
        String orders = cluster.newCollection("orders");
        String capacity = cluster.newCollection("capacity");

        String id = abandon(orders, capacity, stall("", COMMIT), 2);

        cluster.awaitQuiet();
        assertThat(landfall.changes(orders, 0).map(Change::getTransaction)).containsExactly(id);
        assertThat(landfall.changes(capacity, 0).map(Change::getTransaction)).containsExactly(id);
        assertThat(landfall.lookup(id)).containsInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aSuccessorCancelsWhatADeadCoordinatorHadOnlyHalfStaged() {
        String orders = cluster.newCollection("orders");
        String capacity = cluster.newCollection("capacity");

        String id = abandon(orders, capacity, stall(capacity, PEND), 1);

        cluster.awaitQuiet();
        assertThat(landfall.changes(orders, 0)).isEmpty();
        assertThat(landfall.changes(capacity, 0)).isEmpty();
        assertThat(landfall.lookup(id)).containsInstanceOf(Outcome.Lost.class);
    }

    /// Submits a booking that gets stuck with this many parts staged. Then its client leaves and its coordinator dies.
    private String abandon(String orders, String capacity, Faults stuck, int stagedParts) {
        String id = unique("booking");
        cluster.awaitEvenLeaders();
        cluster.awaitQuiet();
        cluster.setFaults(stuck);
        try (Landfall caller = Landfall.connect(cluster.addresses())) {
            var _ = caller.async()
                    .submit(new Draft()
                            .add(orders, "count", 1).add(capacity, "lane", -2).toBuilder(id)
                                    .setTimeout(seconds(60))
                                    .build());
            Await.until(
                    "the ledger knows it, and it is staged",
                    () -> landfall.lookup(id).isPresent()
                            && cluster.statuses()
                                            .mapToLong(NodeStatus::getOpenParts)
                                            .sum()
                                    == stagedParts);
        }
        cluster.nodes().kill(cluster.onlyCoordinator());
        cluster.heal();
        return id;
    }
}
