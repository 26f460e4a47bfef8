package io.landfall.system;

import static io.landfall.api.Faults.Stall.Step.CANCEL;
import static io.landfall.api.Faults.Stall.Step.COMMIT;
import static io.landfall.api.Faults.Stall.Step.INQUIRE;
import static io.landfall.api.Faults.Stall.Step.PEND;
import static io.landfall.api.Faults.Stall.Step.RESTAGE;
import static io.landfall.system.TestCluster.seconds;
import static io.landfall.system.TestCluster.stall;
import static io.landfall.system.TestCluster.unique;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.landfall.api.Change;
import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import io.landfall.api.Transaction;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// A booking's COMMIT reaches invoices but not capacity. What becomes of it depends only on whether a rival comes.
class PartialsTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5).withSteadyLeaders();

    private static final int SHORT_HOLD_SECONDS = 1;

    private final Landfall landfall = cluster.client();
    private final String invoices = cluster.newCollection("invoices");
    private final String capacity = cluster.newCollection("capacity");
    private final String stock = unique("stock");
    private final String victim = unique("victim");

    @BeforeEach
    void stockTwoPallets() {
        assertThat(landfall.submit(new Draft().put(capacity, "lane", 2).build(stock)))
                .isInstanceOf(Outcome.Committed.class);
        cluster.awaitEvenLeaders();
        cluster.awaitQuiet();
    }

    @Test
    void aRivalThatTakesTheCapacityAfterTheHoldMakesAPartial() {
        Transaction booking = booking(SHORT_HOLD_SECONDS);
        CompletableFuture<Outcome> outcome = landHalf(booking);
        cutOffFromCapacity(cluster.onlyCoordinator());

        String rival = rivalFromAnotherCoordinatorTakesTheLane();
        assertThat(landfall.lookup(victim)).containsInstanceOf(Outcome.Pending.class);
        cluster.heal();

        assertThat(outcome.join()).isInstanceOfSatisfying(Outcome.Partial.class, partial -> {
            assertThat(partial.landed()).extracting(PartOutcome::getCollection).containsExactly(invoices);
            PartOutcome missing = partial.notLanded().getFirst();
            assertThat(missing.getCollection()).isEqualTo(capacity);
            assertThat(missing.getReason()).isEqualTo(Reason.STALE);
            assertThat(missing.getActionsList()).isEqualTo(booking.getParts(1).getActionsList());
        });
        assertThat(writers(invoices)).containsExactly(victim);
        assertThat(writers(capacity)).containsExactly(stock, rival);
        assertThat(landfall.read(capacity, "lane").getTransaction()).isEqualTo(rival);
        assertThat(landfall.partials()).map(Outcome.class::cast).contains(outcome.join());

        assertThat(landfall.submit(booking)).as("a resend").isEqualTo(outcome.join());
        assertThat(landfall.transact(victim, tx -> tx.add(invoices, "owed", 950)))
                .as("a retry")
                .isEqualTo(outcome.join());
        assertThat(landfall.read(invoices, "owed").getInt()).isEqualTo(950);

        cluster.nodes().killAll();
        cluster.nodes().up();
        assertThat(landfall.lookup(victim)).as("after a crash").contains(outcome.join());
    }

    @Test
    void withNoRivalTheSameFaultEndsCommitted() {
        CompletableFuture<Outcome> outcome = landHalf(booking(SHORT_HOLD_SECONDS));
        cutOffFromCapacity(cluster.onlyCoordinator());

        Await.during(
                "the part is neither visible nor reported, long after its hold",
                Duration.ofSeconds(3 * SHORT_HOLD_SECONDS),
                () -> landfall.read(capacity, "lane").getInt() == 2 && !outcome.isDone());
        cluster.heal();

        assertThat(outcome.join()).isInstanceOf(Outcome.Committed.class);
        assertThat(writers(capacity)).containsExactly(stock, victim);
    }

    @Test
    void withinItsHoldAPartIsSafeFromRivals() {
        CompletableFuture<Outcome> outcome = landHalf(booking(60));

        Outcome rival = landfall.submit(new Draft()
                .put(capacity, "lane", 0).toBuilder(unique("rival"))
                        .setTimeout(seconds(1))
                        .build());
        cluster.heal();

        assertThat(rival)
                .isInstanceOfSatisfying(
                        Outcome.Lost.class, lost -> assertThat(lost.retryable()).isTrue());
        assertThat(outcome.join()).isInstanceOf(Outcome.Committed.class);
        assertThat(writers(capacity)).containsExactly(stock, victim);
    }

    @Test
    void aPartitionedCoordinatorsSuccessorCommitsTheRest() {
        CompletableFuture<Outcome> outcome = landHalf(booking(SHORT_HOLD_SECONDS));
        int coordinator = cluster.onlyCoordinator();

        cluster.partition(List.of(coordinator));

        Landfall majority = cluster.clientOf((coordinator + 1) % 5);
        Await.until("capacity lands", () -> majority.read(capacity, "lane").getInt() == 0);
        assertThat(majority.resolve(victim)).isInstanceOf(Outcome.Committed.class);
        cluster.heal();
        assertThat(outcome.join()).isInstanceOf(Outcome.Committed.class);
        assertThat(writers(invoices)).containsExactly(victim);
        assertThat(writers(capacity)).containsExactly(stock, victim);
    }

    @Test
    void aPartialOverHttpNamesWhatLandedAndGivesBackTheRest() {
        Http http = cluster.http(2);
        cluster.setFaults(stall(capacity, COMMIT));
        var _ = http.send("POST", "/v1/transactions", """
                {"id": "%s", "hold": "1s", "parts": [
                  {"collection": "%s", "actions": [{"add": {"key": "owed", "delta": "950"}}]},
                  {"collection": "%s", "actions": [{"add": {"key": "lane", "delta": "-2", "min": "0"}}]}]}
                """.formatted(victim, invoices, capacity));
        Await.until(
                "the invoice shows as landed",
                () -> Http.json(http.get("/v1/transactions/" + victim).body())
                        .at("/parts/0/state")
                        .asText()
                        .equals("LANDED"));
        JsonNode pending = http.get("/v1/transactions/" + victim).ok();
        assertThat(pending.path("outcome").asText()).isEqualTo("PENDING");
        assertThat(pending.at("/parts/1/state").asText()).isIn("STAGED", "UNKNOWN");

        cutOffFromCapacity(cluster.onlyCoordinator());
        String rival = rivalFromAnotherCoordinatorTakesTheLane();
        cluster.heal();

        JsonNode partial = http.get("/v1/transactions/" + victim + "?wait=60s").ok();
        assertThat(partial.path("outcome").asText()).isEqualTo("PARTIAL");
        assertThat(partial.at("/parts/0/state").asText()).isEqualTo("LANDED");
        assertThat(partial.at("/parts/1")).isEqualTo(Http.json("""
                {"collection": "%s", "state": "NOT_LANDED", "reason": "OUT_OF_BOUNDS", "key": "lane",
                 "actions": [{"add": {"key": "lane", "delta": "-2", "min": "0"}}]}
                """.formatted(capacity)));
        assertThat(http.get("/v1/partials").ok().path("partials")).contains(Http.outcomeIn(partial));
        assertThat(http.read(invoices, "owed").path("transaction").asText()).isEqualTo(victim);
        assertThat(http.read(capacity, "lane").path("transaction").asText()).isEqualTo(rival);
    }

    private Transaction booking(int holdSeconds) {
        return new Draft()
                .add(invoices, "owed", 950).expect(capacity, "lane", 1).put(capacity, "lane", 0).toBuilder(victim)
                        .setHold(seconds(holdSeconds))
                        .build();
    }

    /// Returns once the invoice has landed, while capacity is staged and no COMMIT can reach it.
    private CompletableFuture<Outcome> landHalf(Transaction booking) {
        cluster.setFaults(stall(capacity, COMMIT));
        CompletableFuture<Outcome> outcome = landfall.async().submit(booking);
        Await.until("the invoice lands", () -> landfall.read(invoices, "owed").getInt() == 950);
        return outcome;
    }

    /// From now on nothing of this coordinator's reaches capacity, and everything of the others' does.
    private void cutOffFromCapacity(int coordinator) {
        cluster.nodes().setFaults(coordinator, stall(capacity, PEND, INQUIRE, RESTAGE, COMMIT, CANCEL));
        cluster.running().stream()
                .filter(node -> node != coordinator)
                .forEach(node -> cluster.nodes().setFaults(node, stall(capacity)));
    }

    /// A rival loses while the hold lasts, or if its name leads to the node that is cut off. Then the next one tries.
    private String rivalFromAnotherCoordinatorTakesTheLane() {
        return Await.present("a rival commits", () -> {
            Outcome rival = landfall.submit(new Draft()
                    .expect(capacity, "lane", 1).put(capacity, "lane", 0).toBuilder(unique("rival"))
                            .setTimeout(seconds(1))
                            .build());
            return Optional.of(rival)
                    .filter(Outcome.Committed.class::isInstance)
                    .map(Outcome::id);
        });
    }

    private List<String> writers(String collection) {
        return landfall.changes(collection, 0).map(Change::getTransaction).toList();
    }
}
