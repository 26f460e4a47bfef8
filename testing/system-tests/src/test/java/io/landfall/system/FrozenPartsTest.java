package io.landfall.system;

import static io.landfall.api.Faults.Stall.Step.CANCEL;
import static io.landfall.api.Faults.Stall.Step.COMMIT;
import static io.landfall.api.PartOutcome.State.NOT_LANDED;
import static io.landfall.api.PartOutcome.State.STAGED;
import static io.landfall.system.TestCluster.seconds;
import static io.landfall.system.TestCluster.stall;
import static io.landfall.system.TestCluster.unique;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// A successor finds a booking's lane overtaken, and has frozen one of its other two parts when every node is killed.
class FrozenPartsTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5).withSteadyLeaders();

    private final Landfall landfall = cluster.client();
    private final String lanes = cluster.newCollection("lanes");
    private final String orders = cluster.newCollection("orders");
    private final String invoices = cluster.newCollection("invoices");

    @Test
    void theBookingIsCleanlyLostAndFreesItsKeys() {

        Draft warmUp = new Draft().put(lanes, "w", 1).put(orders, "w", 1).put(invoices, "w", 1);
        assertThat(landfall.submit(warmUp.build(unique("warm-up")))).isInstanceOf(Outcome.Committed.class);
        cluster.awaitEvenLeaders();
        cluster.awaitQuiet();
        cluster.setFaults(stall("", COMMIT));
        String id = unique("booking");
        Draft booking = new Draft().put(lanes, "k", id).put(orders, "k", id).put(invoices, "k", id);
        var _ = landfall.async()
                .submit(booking.toBuilder(id).setHold(seconds(1)).build());
        Await.until("its parts are staged", () -> states(id).equals(List.of(STAGED, STAGED, STAGED)));
        int coordinator = cluster.onlyCoordinator();
        cluster.running().stream()
                .filter(node -> node != coordinator)
                .forEach(node -> cluster.nodes().setFaults(node, stall(invoices, CANCEL)));
        Await.until("a rival with another coordinator takes the lane", () -> {
            Draft rival = new Draft().put(lanes, "k", "rival");
            var _ = landfall.async()
                    .submit(rival.toBuilder(unique("rival")).setHold(seconds(1)).build());
            return landfall.read(lanes, "k").getText().equals("rival");
        });
        assertThat(states(id)).as("no early successor has committed it").containsOnly(STAGED);

        cluster.nodes().kill(coordinator);
        Await.until("a successor has frozen the order", () -> cluster.counter("frozen") > 0);
        Await.during(
                "it cancels neither part before both are frozen",
                Duration.ofSeconds(1),
                () -> states(id).equals(List.of(NOT_LANDED, STAGED, STAGED)));
        cluster.nodes().killAll();
        cluster.start(cluster.nodes().members());
        cluster.awaitQuiet();

        assertThat(landfall.lookup(id).orElseThrow())
                .isInstanceOfSatisfying(
                        Outcome.Lost.class, lost -> assertThat(lost.reason()).isEqualTo(Reason.OVERTAKEN));
        Draft next = new Draft().expect(orders, "k", 0).expect(invoices, "k", 0).put(orders, "k", "next");
        assertThat(landfall.submit(next.build(unique("next")))).isInstanceOf(Outcome.Committed.class);
    }

    private List<PartOutcome.State> states(String id) {
        return landfall.lookup(id).stream()
                .flatMap(outcome -> outcome.parts().stream())
                .map(PartOutcome::getState)
                .toList();
    }
}
