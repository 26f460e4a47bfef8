package io.landfall.system;

import static io.landfall.api.Faults.Stall.Step.COMMIT;
import static io.landfall.api.Faults.Stall.Step.PEND;
import static io.landfall.system.TestCluster.seconds;
import static io.landfall.system.TestCluster.stall;
import static io.landfall.system.TestCluster.unique;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.landfall.api.LockedKey;
import io.landfall.client.Draft;
import io.landfall.client.LandfallException;
import io.landfall.client.Outcome;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// Atomic transactions over HTTP and the commands, and what operators see of one that is stuck.
class AtomicTransactionsTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5).withSteadyLeaders();

    private final String orders = cluster.newCollection("orders");
    private final String capacity = cluster.newCollection("capacity");
    private final String id = unique("booking");

    @Test
    void itsAnswerLacksRevisionsALookupHasThemAndAResendMustBeAtomicToo() {
        Http http = cluster.http(0);
        String booking = """
                {"id": "%s", "atomic": true, "timeout": "60s", "parts": [
                  {"collection": "%s", "actions": [{"put": {"key": "lane", "int": "1"}}]}]}""".formatted(id, capacity);
        cluster.setFaults(stall(capacity, COMMIT));
        JsonNode answer = Http.json(http.submit(booking).body());
        assertThat(answer.path("outcome").asText()).isEqualTo("COMMITTED");
        assertThat(answer.path("withoutRevisions").asBoolean()).isTrue();
        assertThat(answer.at("/parts/0/state").asText()).isEqualTo("LANDED");

        cluster.heal();
        assertThat(cluster.client().read(capacity, "lane").getTransaction()).isEqualTo(id);
        JsonNode later =
                Http.json(http.get("/v1/transactions/" + id + "?wait=60s").body());
        assertThat(later.at("/parts/0/revision").asText()).isEqualTo("1");
        assertThat(later.has("withoutRevisions")).isFalse();
        assertThat(http.submit(booking.replace("true", "false")).code()).isEqualTo(409);
    }

    @Test
    void aStuckOneShowsInTheStatusAndTheGaugeAndStopsNoOtherKeyOrStream() {
        var _ = cluster.client().transact(unique("earlier"), tx -> tx.put(capacity, "other", 7));
        cluster.setFaults(stall(capacity, COMMIT));
        Command.Result submitted = Command.landfall(
                "submit", "--id", id, "--atomic", "--put", capacity + "/lane=1", "--cluster", cluster.addresses());
        assertThat(submitted.exit()).as("%s", submitted).isZero();

        Await.until(
                "status names it",
                () -> Command.landfall("status", "--cluster", cluster.addresses())
                        .out()
                        .contains("The oldest atomic transaction, '" + id));
        Await.until(
                "the gauge rises",
                () -> cluster.http(cluster.leaderOf(capacity))
                        .get("/metrics")
                        .body()
                        .lines()
                        .anyMatch(line -> line.matches("landfall_oldest_atomic_seconds [1-9].*")));
        assertThat(cluster.client().read(capacity, "other").getInt()).isEqualTo(7);
        assertThat(cluster.client().followChanges(capacity, 0).findFirst()).isPresent();
    }

    @Test
    void aReaderIsToldWhichCollectionItWaitsFor() {
        cluster.setFaults(stall(orders, PEND));
        Draft booking = new Draft().atomic().put(capacity, "lane", 1).put(orders, id, 1);
        var outcome = cluster.client()
                .async()
                .withDeadline(Await.LIMIT)
                .submit(booking.toBuilder(id).setTimeout(seconds(60)).build());
        LockedKey lock = LockedKey.newBuilder()
                .setCollection(capacity)
                .setKey("lane")
                .setTransaction(id)
                .setGroup(orders)
                .build();

        Await.until("a reader is told", () -> lockMetByARead().equals(Optional.of(lock)));
        cluster.heal();
        assertThat(outcome.join())
                .isInstanceOf(Outcome.Committed.class)
                .isEqualTo(cluster.client().resolve(id));
    }

    private Optional<LockedKey> lockMetByARead() {
        try {
            var _ = cluster.client().withDeadline(Duration.ofSeconds(1)).read(capacity, "lane");
            return Optional.empty();
        } catch (LandfallException e) {
            return e.locked();
        }
    }
}
