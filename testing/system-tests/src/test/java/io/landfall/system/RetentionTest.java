package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.landfall.client.LandfallException;
import io.landfall.client.Outcome;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RetentionTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5).withSteadyLeaders();

    @Test
    void whatIsPastItsRetentionIsRefusedAlsoAfterACrashAndNoValueIsLost() {
        String collection = cluster.newCollection("orders");
        String timed = new UUID(System.currentTimeMillis() << 16 | 0x7000, Long.MIN_VALUE).toString();
        String text = "2 pallets ".repeat(100);
        assertThat(cluster.client().transact(timed, tx -> tx.put(collection, "order", text)))
                .isInstanceOf(Outcome.Committed.class);
        assertThat(cluster.client().transact("plain", tx -> tx.add(collection, "n", 1)))
                .isInstanceOf(Outcome.Committed.class);

        Http http = cluster.http(0);
        http.post("/v1/admin/retention", "{\"outcomes\": \"0.5s\"}").refused(400);
        http.post("/v1/admin/retention", "{\"outcomes\": \"1s\"}").ok();
        assertThat(http.post("/v1/admin/retention", "{\"changes\": \"2s\"}")
                        .ok()
                        .at("/retention/outcomes")
                        .asText())
                .isEqualTo("1s");
        String changes = http.changesAfter(collection);
        Await.until(
                "both are pruned",
                () -> http.get("/v1/transactions/" + timed).code() == 400
                        && http.get(changes + 1).code() == 400);
        http.post("/v1/admin/retention", "{\"outcomes\": \"0s\", \"changes\": \"0s\"}")
                .ok();
        cluster.nodes().killAll();
        cluster.nodes().up();

        assertThatThrownBy(() -> cluster.client().transact(timed, tx -> tx.add(collection, "n", 1)))
                .isInstanceOfSatisfying(
                        LandfallException.class, e -> assertThat(e.code()).isEqualTo(Status.Code.OUT_OF_RANGE));
        assertThat(cluster.client().lookup("plain")).containsInstanceOf(Outcome.Committed.class);
        assertThat(cluster.client().read(collection, "n").getInt()).isOne();
        assertThat(cluster.client().read(collection, "order").getText()).isEqualTo(text);
        assertThat(cluster.client().read(collection, "order").getTransaction()).isEqualTo(timed);
        assertThat(Http.json(cluster.http(1).get(changes + 0).body())
                        .path("prunedThrough")
                        .asText())
                .isEqualTo("2");
        assertThat(cluster.client().changes(collection, 2, cluster.client().clusterId()))
                .isEmpty();
    }

    @Test
    void aRepeatedRepairOfAnExpiredPartialShowsTheFirst() {
        String invoices = cluster.newCollection("invoices");
        String timed = new UUID(System.currentTimeMillis() << 16 | 0x7000, Long.MIN_VALUE).toString();
        var _ = Stranded.bookings(cluster, invoices, cluster.newCollection("capacity"), List.of(timed));
        Object[] repair = {
            "partials", "repair", timed, "--add", invoices + "/credit=950", "--cluster", cluster.addresses()
        };
        Command.landfall(repair).succeeded();
        Http http = cluster.http(0);
        http.post("/v1/admin/retention", "{\"outcomes\": \"1s\"}").ok();
        Await.until("it expires", () -> http.get("/v1/transactions/" + timed).code() == 400);
        http.post("/v1/admin/retention", "{\"outcomes\": \"0s\"}").ok();

        assertThat(Command.landfall(repair).succeeded().out()).contains(timed + "~repair: COMMITTED");
        assertThat(cluster.client().read(invoices, "credit").getInt()).isEqualTo(950);
    }

    @Test
    void theCommandDoesNotShowWhatANodeThatIsCutOffRemembers() {
        cluster.partition(List.of(0));
        Await.until(
                "it is set",
                () -> cluster.http(1)
                                .post("/v1/admin/retention", "{\"changes\": \"604800s\"}")
                                .code()
                        == 200);

        Command.Result shown = Command.landfall("retention", "--cluster", cluster.addresses());

        cluster.heal();
        assertThat(shown.succeeded().out()).contains("Changes are kept for 7d");
        Command.landfall("retention", "--changes", "forever", "--cluster", cluster.addresses())
                .succeeded();
    }
}
